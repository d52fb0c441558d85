package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A workflow that makes its leader throw stops no other, and repeats or frees nothing. */
class ParkingTest {
  private static final Outcome DONE = Story.success("{}");

  /** With {@code bad} in its input, it comes to a tool for which the story plants a bug. */
  private static final String TWO_WRITES =
      """
      steps:
        - {id: wake, tool: page, args: {by: "${{ workflow.id }}"}}
        - {id: sound, if: "!input.bad", end: completed}
        - {id: tell, tool: chat, idempotency_key: k, idempotency_window: 1h}
      """;

  private final List<WorkflowBug> survived = new ArrayList<>();

  private Story story(String runbook) {
    var story = new Story(runbook);
    story.stage.planning = false;
    story.quarantine = new Quarantine(UncheckedIOException.class::isInstance, survived::add);
    story.failOver();
    return story;
  }

  private static void assertCostsATerm(Story story, Runnable event) {
    assertThatThrownBy(event::run)
        .isInstanceOfSatisfying(WorkflowBug.class, bug -> assertThat(bug.isAvoidable()).isTrue());
    story.failOver();
  }

  private static void assertParked(Story story, String id) {
    assertThat(story.get(id).remarks().retrying())
        .isNotNull()
        .satisfies(why -> assertThat(why.reason()).contains("set aside"));
  }

  private static void cancel(Story story, String id) {
    story.ask(new Request.Cancel(Story.key(id), "test"));
  }

  /** The write of "a" is applied, and the move that would log it throws. */
  private Story thrownBehindAWrite() {
    Story story = story(TWO_WRITES);
    story.ask(Story.submission("a", "{'bad':true}"));
    story.stage.brokenTool = "chat";
    assertCostsATerm(story, () -> story.endWrite(DONE));
    story.endWrite(DONE);
    return story;
  }

  @Test
  void theShardGoesOnAndANodeWithoutTheBugFinishesTheWorkflow() {
    Story story = thrownBehindAWrite();
    assertParked(story, "a");
    story.ask(Story.submission("b", "{'bad':false}"));
    story.endWrite(DONE);
    assertThat(story.status("b")).isEqualTo(Status.COMPLETED);

    story.stage.brokenTool = null;
    story.quarantine = Quarantine.none();
    story.failOver();
    story.endWrite(DONE);

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.writtenArgs()).containsExactly("{'by':'a'}", "{'by':'b'}", "{}");
  }

  @Test
  void aCancelEndsIt() {
    Story story = thrownBehindAWrite();

    cancel(story, "a");

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.census()).isEqualTo(new Census(0, 0, 0, 0, 0, 0));
  }

  @Test
  void aStreamOfSuchWorkflowsCostsOnlyAFewTerms() {
    Story story = story("steps: [{id: tell, tool: chat}]");
    story.stage.brokenTool = "chat";
    for (String id : List.of("a", "b", "c")) {
      assertCostsATerm(story, () -> story.submit(id));
    }

    story.submit("d");

    assertParked(story, "d");
  }

  private static void breakProgram(Story story) {
    breakProgram(story, "{}");
  }

  private static void breakProgram(Story story, String runbook) {
    String digest = requireNonNull(story.store().submission(Story.key("a"))).program();
    Program sound = requireNonNull(story.store().program(digest));
    story.log(new Fact.ProgramLogged(new Program(digest, Story.json(runbook), sound.tools())));
    story.failOver();
  }

  @Test
  void oneThatCannotBeLoadedIsParkedAtOnceAndItsCancelWaitsForItsWrite() {
    Story story = story(TWO_WRITES);
    story.ask(Story.submission("a", "{'bad':false}"));

    breakProgram(story);
    assertParked(story, "a");
    assertThat(survived).hasSize(1);
    cancel(story, "a");
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.endWrite(new Outcome.Unknown("500", 0));
    story.resolve("a", "wake", story.doubt("a").attempt(), "{}", false);

    var end = (Phase.Ended) story.get("a").progress().phase();
    assertThat(end.status()).isEqualTo(Status.CANCELLED);
    assertThat(story.get("a").progress().items())
        .singleElement()
        .satisfies(wake -> assertThat(wake.args()).isEqualTo(Story.json("{'by':'a'}")));
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void itReleasesNothingAndKeepsItsKeyUntilItIsCancelled() {
    Story story =
        story("steps: [{id: wake, tool: page, idempotency_key: k, idempotency_window: 1h}]");
    story.submit("a");
    story.endWrite(new Outcome.NotApplied("429", 1000, true));

    breakProgram(story);
    story.pass(5000);
    assertThat(story.writes).hasSize(1);
    assertThat(story.store().openKeys()).hasSize(1);

    cancel(story, "a");
    assertThat(story.store().openKeys()).isEmpty();
  }

  @Test
  void aWriteThatThrowsIsLeftAsTheLogHasIt() {
    Story story = story("steps: [{id: tell, tool: chat}]");
    story.stage.holding = true;
    story.submit("a");
    story.stage.holding = false;
    story.stage.brokenTool = "chat";

    assertCostsATerm(story, () -> story.pass(1000));
    story.pass(1000);

    assertParked(story, "a");
    assertThat(story.store().writes()).hasSize(1);
  }

  @Test
  void andItsWorkflowDoesNotFailWhileThatIsUnsettled() {
    Story story = story("deadline: 1m\nsteps: [{id: tell, tool: chat}]");
    story.submit("a");
    var bug = new WorkflowBug(Story.key("a"), null, new IllegalStateException("a planted bug"));
    story.quarantine.note(bug, story.writes.getLast().write());
    story.failOver();

    story.pass(61_000);

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void itsDeadlineHoldsIfThatWriteHasCertainlyTakenNoEffect() {
    Story story = story("deadline: 1m\nsteps: [{id: tell, tool: chat}]");
    story.submit("a");
    story.endWrite(new Outcome.NotApplied("429", 1000, true));
    var bug = new WorkflowBug(Story.key("a"), null, new IllegalStateException("a planted bug"));
    story.quarantine.note(bug, story.writes.getLast().write());
    story.failOver();

    story.pass(61_000);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);

    story.quarantine = Quarantine.none();
    story.failOver();
    story.pass(1000);
    assertThat(story.writes).hasSize(1);
    assertThat(story.store().writes()).isEmpty();
  }

  @Test
  void afterARestoreThatWriteIsSettledLikeAnyThatOutlivesItsStep() {
    Story story =
        story(
            "deadline: 1m\nsteps: [{id: tell, tool: chat, idempotency_key: k, idempotency_window: 1h}]");
    story.submit("a");
    story.endWrite(new Outcome.NotApplied("429", 1000, true));
    var bug = new WorkflowBug(Story.key("a"), null, new IllegalStateException("a planted bug"));
    story.quarantine.note(bug, story.writes.getLast().write());
    story.failOver();
    story.pass(61_000);

    story.quarantine = Quarantine.none();
    story.restore(story.batches.size());
    story.resolve("a", "tell", 2, null, false);

    assertThat(story.store().openKeys()).isEmpty();
    assertThat(story.store().writes()).isEmpty();
    assertThat(resume(story)).isInstanceOf(Reply.Refused.class);
  }

  @Test
  void oneThatCannotBeLoadedFailsAtItsDeadlineAndItsNoticeIsReportedLost() {
    Story story = story(TIMED);
    story.submit("a");
    story.endWrite(new Outcome.NotApplied("429", 1000, true));
    breakProgram(story, "{'deadline':'1m','on_failure':{}}");
    story.pass(59_000);
    assertParked(story, "a");

    story.pass(2000);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writes).hasSize(1);
    assertThat(story.forOperators).filteredOn(Effect.NoticeLost.class::isInstance).hasSize(1);
  }

  private static final String TIMED =
      """
      deadline: 1m
      on_failure: {tool: ticket, args: {failed: "${{ failure.step }}"}}
      on_doubt: {tool: ticket, args: {doubted: "${{ failure.step }}"}}
      steps: [{id: wake, tool: page}, {id: tell, tool: chat, idempotency_key: k, idempotency_window: 1h}]
      """;

  /** The page of "a" is at its tool, and a new leader has parked "a" at that step. */
  private Story parkedWithAnOpenWrite() {
    Story story = story(TIMED);
    story.submit("a");
    var bug = new WorkflowBug(Story.key("a"), null, new IllegalStateException("a planted bug"));
    story.quarantine.note(bug, story.get("a").submission(), 0);
    story.failOver();
    assertParked(story, "a");
    return story;
  }

  private static Reply resume(Story story) {
    return story.ask(new Request.Resume(Story.key("a"), "test"));
  }

  @Test
  void itsDeadlineFailsItOnceItsWriteIsSettledAndItsNoticeSaysSo() {
    Story story = parkedWithAnOpenWrite();
    story.passUnnoticed(61_000);
    story.pass(1);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    story.endWrite(new Outcome.NotApplied("429", 0, true));

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writtenArgs()).containsExactly("{}", "{'failed':'wake'}");
    assertThat(resume(story)).isInstanceOf(Reply.Found.class);
  }

  @Test
  void itCannotBeResumedIfThatWouldRepeatAWrite() {
    Story story = parkedWithAnOpenWrite();
    story.endWrite(DONE);
    story.pass(61_000);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(resume(story)).isInstanceOf(Reply.Refused.class);
  }

  @Test
  void aCancelStopsANoticeThatItsLeaderHadSetAside() {
    Story story = story(TIMED);
    story.submit("a");
    story.endWrite(new Outcome.Unknown("502", 0));
    var bug = new WorkflowBug(Story.key("a"), null, new IllegalStateException("a planted bug"));
    story.quarantine.note(bug, story.writes.getLast().write());
    story.endWrite(new Outcome.NotApplied("429", 1000, true));
    story.failOver();
    cancel(story, "a");

    story.quarantine = Quarantine.none();
    story.failOver();
    story.pass(5000);

    assertThat(story.writtenArgs()).containsExactly("{}", "{'doubted':'wake'}");
  }

  @Test
  void itsDoubtIsShownAndToldOnce() {
    Story story = parkedWithAnOpenWrite();

    story.endWrite(new Outcome.Unknown("500", 0));
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
    assertThat(story.writes).hasSize(2);
    story.endWrite(DONE);
    story.quarantine = Quarantine.none();
    story.failOver();

    assertThat(story.writtenArgs()).containsExactly("{}", "{'doubted':'wake'}");
  }

  @Test
  void aNoticeThatThrowsDoesNotKeepItFromEnding() {
    Story story = story(TIMED.replace("ticket", "chat"));
    story.stage.brokenTool = "chat";
    story.submit("a");
    assertCostsATerm(story, () -> story.endWrite(DONE));
    story.endWrite(DONE);

    assertCostsATerm(story, () -> story.pass(61_000));
    story.pass(1000);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.forOperators).hasAtLeastOneElementOfType(Effect.NoticeLost.class);
  }

  @Test
  void aReplyThatThrowsCostsNoTerm() {
    Story story = story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    story.permits.broken = true;

    story.end(story.reads.getLast(), new Outcome.Unknown("500", 0));

    assertParked(story, "a");
    assertThat(story.permits.open).isZero();
  }

  @Test
  void aPreparationThatThrowsCostsOnlyItself() {
    Story story = story("prepare: true\nsteps: [{id: look, tool: logs}]");
    story.permits.broken = true;

    story.ask(
        new Request.Prepare(
            Story.key("a"), "story", Story.json("{}"), Mode.SPECULATIVE, Map.of(), 0));
    assertThat(survived).hasSize(1);
    assertThat(story.census().calls()).isZero();
    story.submit("a");
    story.reply("look", "1");

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  private Story readingALargeValue(RuntimeException failure) {
    Story story =
        story(
            """
            steps:
              - {id: go, approval: {message: ok}}
              - {id: tell, tool: chat, args: {n: "${{ size(input.text) }}"}, on_error: continue}
            """);
    story.ask(Story.submission("a", "{'text':'%s'}".formatted("x".repeat(100_000))));
    story.failOver();
    story.badPieces = failure;
    return story;
  }

  private static Request approval() {
    return new Request.Decide(Story.key("a"), "go", true, "", "test");
  }

  @Test
  void anEvaluationThatThrowsCostsNoTerm() {
    Story story = readingALargeValue(new IllegalStateException("a planted bug"));

    story.replicating = false;
    story.send(approval());
    story.badPieces = null;
    story.replicating = true;

    assertParked(story, "a");
    assertThat(story.get("a").steps()).hasSize(1);
    assertThat(story.ask(approval())).isInstanceOf(Reply.Refused.class);
  }

  @Test
  void aBadDiskNeitherParksAWorkflowNorFailsItsStep() {
    var failure = new UncheckedIOException(new IOException("a bad sector"));
    Story story = readingALargeValue(failure);

    story.replicating = false; // Or its answer would meet the bad disk too.
    assertThatThrownBy(() -> story.send(approval())).isSameAs(failure);
    story.badPieces = null;
    story.failOver();
    story.ask(approval());

    assertThat(story.writtenArgs()).containsExactly("{'n':100000}");
  }

  @Test
  void aParkedWriteThatIsAtItsToolKeepsItsPlaceThereUntilItsTimeIsOver() {
    Story story = story("steps: [{id: tell, tool: chat}]");
    story.submit("a");
    story.quarantine.note(Story.bugOf("a"), story.writes.getLast().write());

    story.failOver();
    assertThat(story.permits.open).isOne();

    story.pass(120_000);
    assertThat(story.permits.open).isZero();
  }

  /** Its two items are applied, and the undo of the second is at its tool. */
  private Story parkedWhileUndoing() {
    Story story =
        story(
            """
            lock: {key: site}
            deadline: 1m
            steps:
              - {id: fix, tool: page, for_each: [0, 1], undo: {tool: page, args: {back: "${{ item }}"}}}
              - {id: built, signal: {}}
            on_doubt: {tool: chat, args: {doubted: "${{ failure.step }}"}}
            """);
    story.submit("a");
    story.endWrite(DONE);
    story.endWrite(DONE);
    story.ask(new Request.Cancel(Story.key("a"), "test", true));
    suspect(story, "a");
    return story;
  }

  private static WorkflowBug bugOf(Story story, String id) {
    return catchThrowableOfType(
        WorkflowBug.class,
        () ->
            story.quarantine.blaming(
                Story.key(id),
                null,
                () -> {
                  throw new IllegalStateException("a bug");
                }));
  }

  private static void suspect(Story story, String id) {
    Reply.Found state = story.get(id);
    story.quarantine.note(bugOf(story, id), state.submission(), state.progress().nextStep());
    story.failOver();
    assertParked(story, id);
  }

  private static void mend(Story story) {
    story.quarantine = Quarantine.none();
    story.failOver();
  }

  @Test
  void anUndosDoubtIsToldOnceThoughACancelAskedForTheUndoing() {
    Story story = parkedWhileUndoing();

    story.endWrite(GroupStory.UNKNOWN);
    mend(story);

    assertThat(story.writtenArgs())
        .containsExactly("{}", "{}", "{'back':1}", "{'doubted':'undo:fix'}");
  }

  @Test
  void anUndosDoubtIsShownAsAnyLeaderShowsIt() {
    Story story = parkedWhileUndoing();

    story.endWrite(GroupStory.UNKNOWN);
    var shown = story.get("a").progress().doubts();
    mend(story);

    assertThat(shown).isEqualTo(story.get("a").progress().doubts());
    assertThat(shown.getFirst().index()).isEqualTo(1);
  }

  @Test
  void anUndoingOutlastsTheDeadlineAndKeepsItsLockUntilALeaderFinishesIt() {
    Story story = parkedWhileUndoing();
    story.endWrite(DONE);
    story.pass(61_000);
    story.submit("b");
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    assertThat(story.writes).hasSize(3);

    mend(story);
    story.endWrite(DONE);

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.writtenArgs()).containsExactly("{}", "{}", "{'back':1}", "{'back':0}", "{}");
  }

  @Test
  void aWaiterKeepsItsPlaceAndItsCancelPassesTheLockOn() {
    Story story =
        story(
            "lock: {key: site}\nsteps: [{id: fix, tool: page, args: {by: '${{ workflow.id }}'}}]");
    List.of("a", "b", "c").forEach(story::submit);
    suspect(story, "b");

    story.endWrite(DONE);
    assertThat(story.writes).hasSize(1);
    cancel(story, "b");

    assertThat(story.writtenArgs()).containsExactly("{'by':'a'}", "{'by':'c'}");
  }

  @Test
  void itTakesOneSignalWhichALaterLeaderUsesEvenPastTheTimeOut() {
    Story story = story("steps: [{id: built, signal: {timeout: 1m}}]");
    story.submit("a");
    suspect(story, "a");

    Reply first =
        story.ask(new Request.Signal(Story.key("a"), "built", Story.json("1"), "1", null));
    Reply other =
        story.ask(new Request.Signal(Story.key("a"), "built", Story.json("2"), "2", null));
    story.pass(61_000);
    mend(story);

    assertThat(first).isInstanceOf(Reply.Signalled.class);
    assertThat(other).isInstanceOf(Reply.Refused.class);
    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("1"));
  }

  @Test
  void afterARestoreAWordOnOneMemberCoversNoOtherHereEither() {
    Story story = story("steps: [{together: [{id: one, tool: page}, {id: other, tool: chat}]}]");
    story.stage.holding = true;
    story.ask(
        new Request.Submit(
            Story.key("a"), "story", Story.json("{}"), Mode.SERIAL, false, "test", null));
    suspect(story, "a");
    story.stage.holding = false;
    story.restore(story.batches.size());

    story.ask(new Request.Resolve(Story.key("a"), "one", 1, Story.json("1"), true, "test", true));
    mend(story);

    assertThat(story.writes).isEmpty();
    assertThat(story.doubt("a").write().step()).isEqualTo("other");
  }
}
