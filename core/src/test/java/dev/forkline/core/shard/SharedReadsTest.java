package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.sharing.CallSearch;
import dev.forkline.core.sharing.Requirement;
import dev.forkline.core.sharing.SharedCall;
import dev.forkline.core.sharing.SharedQuery;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.expression.Dialect;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  private static final String READ = "steps: [{id: load, tool: metrics}]";

  private static final String WRITE_THEN_READ =
      """
      steps:
        - {id: fix, tool: page, if: input.fixes, idempotency_key: k, idempotency_window: 1h}
        - {id: load, tool: metrics}
      """;

  private static final String CHAIN =
      """
      steps:
        - {id: culprit, tool: logs}
        - {id: load, tool: metrics, args: {service: "${{ steps.culprit.name }}"}}
      """;

  private static final String JOB =
      "{'id':'body.id','poll':{'path':'/status/${{ job_id }}'},'done':'body.done','cancel':{'path':'/stop/${{ job_id }}'}}";

  /** Longer than the pause between two calls of one query. */
  private static final long MOMENT = 30;

  private static void submit(Story story, String id, String input) {
    story.ask(Story.submission(id, input));
    story.pass(MOMENT);
  }

  private static Story submitted(String runbook, String... ids) {
    var story = new Story(runbook);
    List.of(ids).forEach(id -> submit(story, id, "{}"));
    return story;
  }

  private static StepRecord last(Story story, String id) {
    return story.get(id).steps().getLast();
  }

  private static List<String> callers(Story story) {
    return story.readsOf("load").stream().map(read -> read.call().workflow().id()).toList();
  }

  private static ToWorker.Read callOf(Story story, String id, String step) {
    return story.readsOf(step).stream()
        .filter(read -> read.call().workflow().id().equals(id))
        .toList()
        .getLast();
  }

  /** A workflow of another shard opens a call. Returns how to answer it. */
  private static Runnable neighbourCalls(Story story, String output) {
    String tool = Objects.requireNonNull(story.stage.tool("default", "metrics")).digest();
    var query = SharedQuery.of("default", tool, Dialect.SORTING, Story.json("{}"));
    var call = new CallId(7, 1, story.now());
    var seeker = new CallSearch(story.sharedReads, query, new Requirement(null, 0, 0, 0), () -> {});
    assertThat(seeker.offer(call, 10_000, story.now())).isTrue();
    seeker.leave(story.now());
    return () -> {
      var success = new SharedCall.Success(Story.json(output), story.now(), 1);
      story.sharedReads.conclude(query, call, success, story.now());
      story.pass(1);
    };
  }

  @Test
  void aFreshCallIsOneThatWasSentAfterTheSubmission() {
    var story =
        new Story(
            """
        steps:
          - {id: own, tool: metrics, args: {id: "${{ workflow.id }}"}}
          - {id: load, tool: metrics, args: {n: "${{ steps.own }}"}}
        """);
    story.stage.redefine("metrics", "share_for", "fresh");
    List.of("a", "b").forEach(id -> submit(story, id, "{}"));
    story.end(callOf(story, "a", "own"), new Outcome.Succeeded(Story.json("1"), null));
    story.pass(MOMENT);
    submit(story, "late", "{}");
    for (String id : List.of("b", "late")) {
      story.end(callOf(story, id, "own"), new Outcome.Succeeded(Story.json("1"), null));
      story.pass(MOMENT);
    }
    assertThat(callers(story)).containsExactly("a", "late");

    story.end(callOf(story, "a", "load"), new Outcome.Succeeded(Story.json("7"), null));
    story.pass(MOMENT);
    assertThat(last(story, "b").timing().isShared()).isTrue();
    assertThat(story.get("late").steps()).hasSize(1);
  }

  @Test
  void openCallServesAllWhoWantItAndOnlyItsOwnerHoldsAPlace() {
    Story story = submitted(READ, "a", "b", "c");
    assertThat(callers(story)).containsExactly("a");
    assertThat(story.permits.open).isEqualTo(1);

    story.reply("load", "{'cpu':1}");

    assertThat(List.of("a", "b", "c"))
        .map(id -> last(story, id).output())
        .containsOnly(Story.json("{'cpu':1}"));
    assertThat(List.of("a", "b", "c"))
        .map(id -> last(story, id).timing().isShared())
        .containsExactly(false, true, true);
    assertThat(story.sharedReads.queries()).isZero();
  }

  @Test
  void readsWhoseArgumentsHaveAnotherOrderAreOtherReads() {
    var story =
        new Story(
            """
    steps:
      - id: load
        tool: metrics
        args: "${{ input.byTime ? {'time': 1, 'host': 2} : {'host': 2, 'time': 1} }}"
    """);
    submit(story, "a", "{'byTime':true}");
    submit(story, "b", "{'byTime':false}");
    submit(story, "c", "{'byTime':true}");

    assertThat(callers(story)).containsExactly("a", "b");
  }

  @Test
  void replyIsUsedForShareForAndNoLonger() {
    Story story = submitted(READ, "a");
    story.reply("load", "{'cpu':1}");

    story.pass(9_900);
    submit(story, "b", "{}");
    story.pass(100);
    submit(story, "c", "{}");

    assertThat(story.status("b")).isEqualTo(Status.COMPLETED);
    assertThat(callers(story)).containsExactly("a", "c");
  }

  @Test
  void zeroSharesOnlyOpenCalls() {
    var story = new Story(READ);
    story.stage.redefine("metrics", "share_for", "0s");
    submit(story, "a", "{}");
    submit(story, "b", "{}");
    story.report(
        new FromWorker.ReadEnded(
            callOf(story, "a", "load").call().id(), Story.success("{}"), 2 * MOMENT));
    story.pass(1);
    submit(story, "c", "{}");

    assertThat(story.status("b")).isEqualTo(Status.COMPLETED);
    assertThat(callers(story)).containsExactly("a", "c");
  }

  @Test
  void callThatIsOlderThanFreshForIsNotJoined() {
    var story = new Story(READ);
    story.stage.redefine("metrics", "fresh_for", "2s");
    submit(story, "a", "{}");
    story.pass(2_000);
    submit(story, "b", "{}");

    assertThat(callers(story)).containsExactly("a", "b");
  }

  @Test
  void replyThatWasTakenEarlyIsDroppedIfItIsStaleAtItsTurn() {
    var story = new Story(CHAIN);
    story.stage.redefine("metrics", "fresh_for", "2s");
    submit(story, "a", "{}");
    story.reply("culprit", "{'name':'cart'}");
    story.reply("load", "{'cpu':1}");
    submit(story, "b", "{}");
    story.guess("b", "load", "{'service':'cart'}");
    story.pass(3_000);

    story.reply("culprit", "{'name':'cart'}");

    assertThat(callers(story)).containsExactly("a", "b");
    assertThat(story.status("b")).isEqualTo(Status.RUNNING);
  }

  @Test
  void serialWorkflowsShareNothing() {
    var story = new Story(READ);
    for (Mode mode : List.of(Mode.SERIAL, Mode.PARALLEL)) {
      for (String id : List.of(mode + "1", mode + "2")) {
        story.ask(
            new Request.Submit(
                Story.key(id), "story", Story.json("{}"), mode, false, "test", null));
      }
    }
    story.ask(
        new Request.Submit(
            Story.key("SERIAL3"), "story", Story.json("{}"), Mode.SERIAL, false, "test", null));
    story.pass(MOMENT);

    assertThat(callers(story)).containsExactly("SERIAL1", "SERIAL2", "PARALLEL1", "SERIAL3");
  }

  @Test
  void readAfterAWriteDoesNotUseANeighboursOlderCall() {
    var story = new Story(WRITE_THEN_READ);
    submit(story, "fixer", "{'fixes':true}");
    submit(story, "neighbour", "{'fixes':false}");
    story.endWrite(Story.success("{}"));
    story.pass(MOMENT);

    story.end(callOf(story, "neighbour", "load"), Story.success("{'fixed':false}"));
    assertThat(story.status("fixer")).isEqualTo(Status.RUNNING);
    story.end(callOf(story, "fixer", "load"), Story.success("{'fixed':true}"));

    assertThat(last(story, "fixer").output()).isEqualTo(Story.json("{'fixed':true}"));
  }

  @Test
  void norIfAnotherWorkflowSentThatWriteUnderASharedKey() {
    var story = new Story(WRITE_THEN_READ);
    submit(story, "sender", "{'fixes':true}");
    submit(story, "sharer", "{'fixes':true}");
    Runnable answer = neighbourCalls(story, "{'fixed':false}");
    story.endWrite(Story.success("{}"));
    story.pass(MOMENT);

    answer.run();
    assertThat(last(story, "sharer").sharedFrom()).isEqualTo("sender");
    story.readsOf("load").forEach(read -> story.end(read, Story.success("{'fixed':true}")));

    assertThat(last(story, "sharer").output()).isEqualTo(Story.json("{'fixed':true}"));
  }

  @Test
  void norUnderANewLeaderThatDidNotSeeTheWrite() {
    var story = new Story(WRITE_THEN_READ);
    submit(story, "fixer", "{'fixes':true}");
    Runnable answer = neighbourCalls(story, "{'fixed':false}");
    story.endWrite(Story.success("{}"));
    story.failOver();
    story.pass(MOMENT);

    answer.run();
    assertThat(story.status("fixer")).isEqualTo(Status.RUNNING);
    story.reply("load", "{'fixed':true}");

    assertThat(last(story, "fixer").output()).isEqualTo(Story.json("{'fixed':true}"));
  }

  @Test
  void callThatWasSentAfterTheWriteIsUsedThoughItWasSentBeforeItWasWanted() {
    Story story =
        submitted(
            """
            steps:
              - {id: fix, tool: page}
              - {id: slow, tool: logs}
              - {id: load, tool: metrics}
            """,
            "a");
    story.endWrite(Story.success("{}"));
    neighbourCalls(story, "{'fixed':true}").run();

    story.reply("slow", "{}");

    assertThat(callers(story)).isEmpty();
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void eachRoundOfAPollUsesACallFromAfterTheRoundBefore() {
    Story story = submitted("steps: [{id: load, tool: metrics, until: output.ok, every: 1s}]");
    submit(story, "a", "{}");
    ToWorker.Read first = callOf(story, "a", "load");
    story.end(first, Story.success("{'ok':false}"));
    neighbourCalls(story, "{'ok':false}").run();

    story.pass(1_000);
    assertThat(callers(story)).as("the second round used the neighbour's call").hasSize(1);
    story.pass(1_000 + MOMENT);
    assertThat(callers(story)).as("the third could not use it again").hasSize(2);

    story.failOver();
    story.pass(MOMENT);
    assertThat(callers(story)).as("nor can a new leader").hasSize(3);
  }

  @Test
  void resumedWorkflowUsesNoCallFromBeforeItsResume() {
    Story story = submitted(READ, "a");
    story.end(callOf(story, "a", "load"), new Outcome.Rejected("400", false));
    neighbourCalls(story, "{}").run();

    story.ask(new Request.Resume(Story.key("a"), "test"));
    story.pass(MOMENT);

    assertThat(callers(story)).containsExactly("a", "a:r1");
  }

  @Test
  void failureIsNotSharedAndTheOthersDoNotAllCallAtOnceUntilTheSecond() {
    Story story = submitted(READ, "a", "b", "c", "d");

    story.end(callOf(story, "a", "load"), new Outcome.Rejected("400", false));
    story.pass(MOMENT);
    assertThat(callers(story)).containsExactly("a", "b");
    story.end(callOf(story, "b", "load"), new Outcome.Rejected("400", false));

    assertThat(callers(story)).containsExactly("a", "b", "c", "d");
    assertThat(story.status("c")).isEqualTo(Status.RUNNING);
  }

  @Test
  void callOutlivesItsCancelledOwner() {
    Story story = submitted(READ, "a", "b");
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.pass(1_000);
    assertThat(story.forgotten()).isEmpty();

    story.reply("load", "{}");
    story.pass(1_000);

    assertThat(story.status("b")).isEqualTo(Status.COMPLETED);
    assertThat(story.forgotten()).containsExactly(callOf(story, "a", "load").call().id());
  }

  @Test
  void jobIsCancelledOnlyOnceNoWorkflowWantsIt() {
    var story = new Story(READ);
    story.stage.redefine("metrics", "job", Story.json(JOB).tree());
    List.of("a", "b").forEach(id -> submit(story, id, "{}"));
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.pass(2_000);
    assertThat(story.forgotten()).isEmpty();

    story.ask(new Request.Cancel(Story.key("b"), "test"));
    story.pass(1_000);

    assertThat(story.forgotten()).containsExactly(callOf(story, "a", "load").call().id());
  }

  @Test
  void confirmedReadUsesAGuessThatIsThenRefuted() {
    Story story = submitted(CHAIN, "guesser", "b");
    story.guess("guesser", "load", "{'service':'cart'}");
    ToWorker.Read guess = callOf(story, "guesser", "load");
    story.end(callOf(story, "b", "culprit"), Story.success("{'name':'cart'}"));
    story.end(callOf(story, "guesser", "culprit"), Story.success("{'name':'db'}"));
    story.reply("load", "{'of':'db'}");
    story.pass(1_000);

    story.end(guess, Story.success("{'of':'cart'}"));

    assertThat(last(story, "b").output()).isEqualTo(Story.json("{'of':'cart'}"));
    assertThat(callers(story)).containsOnly("guesser");
  }

  @Test
  void lostWorkerSendsThoseWhoWaitedToAnother() {
    Story story = submitted(READ, "a", "b");
    story.ask(new Request.Cancel(Story.key("a"), "test"));

    story.on(new Event.WorkerLost(Story.WORKER));

    assertThat(callers(story)).containsExactly("a", "b");
  }

  @Test
  void ownersShorterTimeOutVoidsTheReplyForItAlone() {
    Story story =
        submitted(
            """
            steps:
              - {id: load, tool: metrics, if: "!has(input.patient)", timeout: 1s}
              - {id: slowly, tool: metrics, if: has(input.patient)}
            """,
            "a");
    submit(story, "b", "{'patient':true}");
    ToWorker.Read late = callOf(story, "a", "load");
    story.report(new FromWorker.ReadOverdue(late.call().id()));
    story.pass(2_000);

    story.end(late, Story.success("{}"));

    assertThat(story.status("b")).isEqualTo(Status.COMPLETED);
    assertThat(story.readsOf("slowly")).isEmpty();
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void waitForANeighbourEndsWithItsOwnTimeOutAndCountsAgainstItsRetryTime() {
    var story = new Story("steps: [{id: load, tool: metrics, timeout: 2s, retry_for: 3s}]");
    var _ = neighbourCalls(story, "{}");
    submit(story, "a", "{}");
    story.pass(1_900);
    assertThat(callers(story)).isEmpty();

    story.pass(200);
    assertThat(callers(story)).containsExactly("a");
    story.pass(1_000);
    story.report(
        new FromWorker.ReadEnded(
            callOf(story, "a", "load").call().id(), new Outcome.Unknown("503", 0), 1_100));

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void workflowsThatReadTheToolsExpressionsDifferentlyShareNothing() {
    var story = new Story("steps: [{id: load, tool: metrics}]");
    story.underFormat(Formats.SECOND, () -> submit(story, "old", "{}"));
    story.pass(100);
    submit(story, "new", "{}");
    story.pass(100);

    assertThat(callers(story)).endsWith("old", "new");
  }

  @Test
  void stepWithNoTimeToRetryWaitsForNobodyButTakesAReplyThatComesFirst() {
    var story = new Story("steps: [{id: load, tool: metrics, retry_for: 0s}]");
    Runnable answer = neighbourCalls(story, "{}");
    submit(story, "a", "{}");
    assertThat(callers(story)).containsExactly("a");

    answer.run();

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void atAFullToolEachQueuesInItsOwnNameAndTheFirstToGetAPlaceCallsForAll() {
    var story = new Story(READ);
    story.permits.full = true;
    List.of("a", "b", "c").forEach(id -> submit(story, id, "{}"));
    assertThat(story.permits.open).isEqualTo(3);

    story.admit();
    story.pass(MOMENT);

    assertThat(callers(story)).hasSize(1);
    assertThat(story.permits.open).isEqualTo(1);
  }

  @Test
  void guessThatFindsNoPlaceDoesNotHoldBackAConfirmedRead() {
    Story story = submitted(CHAIN, "guesser", "b");
    story.permits.refusingGuesses = true;
    story.guess("guesser", "load", "{'service':'cart'}");

    story.end(callOf(story, "b", "culprit"), Story.success("{'name':'cart'}"));
    assertThat(callers(story)).containsExactly("b");
    story.reply("load", "{}");
    story.end(callOf(story, "guesser", "culprit"), Story.success("{'name':'cart'}"));

    assertThat(story.status("guesser")).as("its guess joined for free").isEqualTo(Status.COMPLETED);
  }

  @Test
  void aPollUsesNoCallFromBeforeItsFirstLookThoughAnEarlierStepWasShared() {
    var story =
        new Story(
            "steps: [{id: find, tool: logs}, {id: load, tool: metrics, until: 'output == 1'}]");
    story.stage.redefine("logs", "share_for", "fresh");
    submit(story, "a", "{}");
    neighbourCalls(story, "1").run();
    story.pass(3_000);

    story.reply("find", "{}");
    story.pass(MOMENT);

    assertThat(callers(story)).containsExactly("a");
  }

  @Test
  void anothersHungCallTakesATenthOfTheTimeToADeadlineAtMost() {
    var story = new Story("deadline: 20s\n" + READ);
    var _ = neighbourCalls(story, "1");
    submit(story, "a", "{}");
    assertThat(callers(story)).isEmpty();

    story.pass(2_100);

    assertThat(callers(story)).containsExactly("a");
  }

  @Test
  void itsReplyStillCountsIfItComesFirst() {
    var story = new Story("deadline: 20s\n" + READ);
    Runnable answer = neighbourCalls(story, "1");
    submit(story, "a", "{}");
    story.pass(2_100);
    assertThat(callers(story)).containsExactly("a");

    answer.run();

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void andNoneOfAPollsTime() {
    var story =
        new Story(
            READ.replace("tool: metrics", "tool: metrics, until: output == 1, every: 1s, for: 5s"));
    story.permits.full = true;
    submit(story, "a", "{}");
    story.pass(MOMENT);
    var _ = neighbourCalls(story, "1");
    story.pass(MOMENT);
    story.permits.full = false;
    story.admit();
    assertThat(callers(story)).isEmpty();
    story.pass(5_100);

    story.end(story.reads.getLast(), Story.success("0"));

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }
}
