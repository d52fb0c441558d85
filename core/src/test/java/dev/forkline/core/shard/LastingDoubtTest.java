package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A doubt can outlive its step, its workflow and its cluster. */
class LastingDoubtTest {
  private static final Outcome DONE = Story.success("{}");
  private static final Outcome LOST = new Outcome.Unknown("the connection broke", 0);

  /** Workflow "a" loses the reply to its page, and carries on. Its key stays in doubt. */
  private static Story keyInDoubt() {
    var story =
        new Story(
            """
            steps:
              - {id: hasty, if: input.hasty, tool: page, args: {by: "${{ workflow.id }}"},
                 on_doubt: continue, idempotency_key: cart, idempotency_window: 30m}
              - {id: patient, if: "!input.hasty", tool: page,
                 idempotency_key: cart, idempotency_window: 30m}
            """);
    story.stage.planning = false;
    story.ask(Story.submission("a", "{'hasty':true}"));
    story.endWrite(LOST);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    return story;
  }

  @Test
  void aWorkflowThatCarriedOnShowsTheDoubtThatHoldsItsKey() {
    Story story = keyInDoubt();

    Doubt shown = story.get("a").remarks().notice();

    assertThat(shown).isNotNull();
    story.resolve("a", "hasty", requireNonNull(shown).attempt(), null, false);
    assertThat(story.get("a").remarks().notice()).isNull();
    assertThat(story.store().openKeys()).isEmpty();
  }

  @Test
  void oneThatLivesOnShowsTheDoubtOfEachItem() {
    var story =
        new Story(
            """
            steps:
              - {id: wake, tool: page, for_each: [ann, bob], args: {who: "${{ item }}"},
                 on_doubt: continue, idempotency_key: "${{ item }}", idempotency_window: 30m}
              - {id: ask, approval: {message: Go on}}
            """);
    story.submit("a");
    story.endWrite(LOST);
    story.endWrite(LOST);
    story.failOver();

    Reply.CarriedDoubts carried = requireNonNull(story.get("a").remarks().carried());
    assertThat(carried.doubts()).extracting(it -> it.doubt().attempt()).containsExactly(1, 1001);
    assertThat(story.get("a").remarks().notice()).isNull();

    story.resolve("a", "wake", 1001, null, false);
    assertThat(requireNonNull(story.get("a").remarks().carried()).doubts()).hasSize(1);
  }

  @Test
  void aSharerSettlesTheKeyOfAHolderThatHasExpired() {
    Story story = keyInDoubt();
    story.expired.add(Story.key("a"));
    story.failOver();
    story.ask(Story.submission("b", "{'hasty':false}"));

    Reply answer = story.resolve("b", "patient", story.doubt("b").attempt(), null, false);

    assertThat(answer).isInstanceOf(Reply.Found.class);
    assertThat(story.writes).hasSize(2);
  }

  @Test
  void theIdOfAHolderThatHasExpiredStillSettlesItsKey() {
    Story story = keyInDoubt();
    story.expired.add(Story.key("a"));

    story.resolve("a", "hasty", 1, null, false);

    assertThat(story.store().openKeys()).isEmpty();
  }

  @Test
  void aSharerThatCarriedOnSettlesTheDoubtThatItShows() {
    Story story = keyInDoubt();
    story.ask(Story.submission("b", "{'hasty':true}"));
    story.failOver();

    Reply answer = story.resolve("b", "hasty", 1, null, false);
    story.ask(Story.submission("c", "{'hasty':true}"));

    assertThat(answer).isInstanceOf(Reply.Found.class);
    assertThat(story.writtenArgs()).containsExactly("{'by':'a'}", "{'by':'c'}");
    story.endWrite(LOST);
    assertThat(story.resolve("b", "hasty", 1, null, false)).isInstanceOf(Reply.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeysWindowRunsFromItsWriteAndNotFromAResolve(boolean late) {
    Story story = keyInDoubt();
    story.pass(late ? 32 * 60_000 : 31 * 60_000);
    story.failOver();

    story.resolve("a", "hasty", 1, "{}", false);
    story.ask(Story.submission("b", "{'hasty':true}"));

    assertThat(story.writes).hasSize(late ? 2 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHeldSharerOfADoubtDoesNotGetItsKey(boolean otherWaits) {
    Story story = keyInDoubt();
    story.ask(Story.submission("held", "{'hasty':false}"));
    story.stage.heldRunbook = "story";
    if (otherWaits) {
      Json input = Story.json("{'hasty':false}");
      story.ask(
          new Request.Submit(Story.key("free"), "story-2", input, Mode.SERIAL, false, "", null));
    }

    story.resolve("a", "hasty", 1, null, false);
    story.pass(1000);
    assertThat(story.status("held")).isEqualTo(Status.WAITING);
    assertThat(story.writes).hasSize(otherWaits ? 2 : 1);

    story.stage.heldRunbook = null;
    story.pass(1000);
    story.endWrite(DONE);
    assertThat(story.status("held")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(2);
  }

  @Test
  void aSharerThatCarriesOnShowsNoArgumentsThatNobodySent() {
    Story story = keyInDoubt();

    story.ask(Story.submission("b", "{'hasty':true}"));

    StepRecord step = story.get("b").steps().getFirst();
    assertThat(step.sharedFrom()).isEqualTo("a");
    assertThat(step.args()).isEqualTo(Json.NULL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCancelAfterARestoreEndsTheWorkflowAndFreesNoKey(boolean held) {
    var story =
        new Story("steps: [{id: wake, tool: page, idempotency_key: k, idempotency_window: 2h}]");
    story.submit("first");
    story.endWrite(new Outcome.NotApplied("429", 1000, true));
    story.stage.holding = held;
    story.restore(story.batches.size());
    story.pass(2000);

    story.ask(new Request.Cancel(Story.key("first"), "test"));
    story.stage.holding = false;
    story.submit("second");
    story.failOver();
    story.pass(5000);

    assertThat(story.status("first")).isEqualTo(Status.CANCELLED);
    assertThat(story.writes).hasSize(1);
    assertThat(story.doubt("second").restored()).isTrue();
    story.resolve("second", "wake", story.doubt("second").attempt(), "{}", false);
    assertThat(story.status("second")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLoopThatFailsOrIsCancelledNamesItsItemsInDoubt(boolean cancelled) {
    var story =
        new Story("steps: [{id: act, tool: page, for_each: [1, 2, 3], on_doubt: continue}]");
    story.submit("a");
    story.endWrite(LOST);
    if (cancelled) {
      story.ask(new Request.Cancel(Story.key("a"), "test"));
    }
    story.endWrite(DONE);
    story.endWrite(new Outcome.Rejected("404", false));

    assertThat(story.get("a").steps().getFirst().error())
        .contains("items [0] are in doubt", "the connection broke");
  }

  @Test
  void aSharerThatIsToldToSendTheRestAsksNoMore() {
    var story =
        new Story(
            """
            steps:
              - {id: wake, tool: page, idempotency_key: k, idempotency_window: 2h}
              - {id: tell, tool: chat}
            """);
    story.submit("first");
    story.submit("second");
    story.restore(story.batches.size());

    int attempt = story.doubt("second").attempt();
    story.ask(new Request.Resolve(Story.key("second"), "wake", attempt, null, false, "test", true));
    story.endWrite(DONE);

    assertThat(story.writes.getLast().call().step()).isEqualTo("tell");
    assertThat(story.status("second")).isEqualTo(Status.RUNNING);
    assertThat(story.status("first")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void aNoticeThatASilentWorkerNeverSentIsSentOnceItSaysSo() {
    var story = new Story("steps: [{id: stop, end: failed, reason: x}]\non_failure: {tool: chat}");
    story.submit("a");
    ToWorker.Release first = story.writes.getLast();
    story.pass(15_000);
    story.failOver();
    story.pass(15_000);

    story.end(first, new Outcome.NotSent());

    assertThat(story.writes).hasSize(2);
    assertThat(story.forOperators).noneMatch(Effect.NoticeLost.class::isInstance);
  }

  @Test
  void aNoticeWhoseWorkerIsNeverHeardAgainIsReportedAsLost() {
    var story = new Story("steps: [{id: stop, end: failed, reason: x}]\non_failure: {tool: chat}");
    story.submit("a");
    story.pass(15_000);

    story.passUnnoticed(24 * 3_600_000L);
    story.pass(1000);

    assertThat(story.forOperators).anyMatch(Effect.NoticeLost.class::isInstance);
    assertThat(story.store().writes()).isEmpty();
  }
}
