package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.sharing.CallSearch;
import dev.forkline.core.sharing.Requirement;
import dev.forkline.core.sharing.SharedQuery;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.expression.Dialect;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A read's {@code retry_for} counts the tool's time and the pauses, and no delay of the cluster.
 */
class RetryTimeTest {
  private static final Outcome ERROR = new Outcome.Unknown("HTTP 500", 0);

  private static Outcome refusal(long retryAfterMillis) {
    return new Outcome.NotApplied("HTTP 429", retryAfterMillis, true);
  }

  private static Story started(String steps) {
    var story = new Story("steps: [" + steps + "]");
    story.submit("a");
    story.stage.planning = false;
    return story;
  }

  @Test
  void aStallOnTheWayToTheToolOrBackUsesNoneOfIt() {
    var story = started("{id: look, tool: logs, retry_for: 1s}");
    for (int attempts = 1; attempts <= 2; attempts++) {
      assertThat(story.reads).hasSize(attempts);
      story.pass(5_000);
      story.end(story.reads.getLast(), ERROR);
      story.pass(400);
    }
    story.reply("look", "1");

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void theToolsOwnTimeDoes() {
    var story = started("{id: look, tool: logs, retry_for: 1s}");
    story.pass(5_000);
    story.report(new FromWorker.ReadEnded(story.reads.getLast().call().id(), ERROR, 5_000));

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void anAttemptThatNeverLeftUsesNoneOfIt() {
    var story = started("{id: look, tool: logs, retry_for: 1s}");
    story.end(story.reads.getLast(), ERROR);
    story.pass(5_000);
    story.end(story.reads.getLast(), new Outcome.NotSent());
    story.pass(1);
    story.end(story.reads.getLast(), ERROR);
    story.pass(400);
    story.reply("look", "1");

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void anEarlyReadWhosePauseOutlastsItFailsAsItsTurnComes() {
    var story = new Story("steps: [{id: slow, tool: owners}, {id: look, tool: logs}]");
    story.submit("a");
    story.stage.sure = true;
    story.guess("a", "look", "{}");
    story.end(story.readsOf("look").getLast(), refusal(3_600_000));
    story.pass(2_000);
    story.reply("slow", "1");

    assertThat(story.get("a").steps()).hasSize(2);
    assertThat(story.get("a").steps().getLast().error()).startsWith("HTTP 429");
    assertThat(story.readsOf("look")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"30000, 30000", "3600000, 0"})
  void aGuessThatItsToolShedsFailsNoStep(long pauseMillis, long waitMillis) {
    var story = new Story("steps: [{id: slow, tool: owners}, {id: look, tool: logs}]");
    story.submit("a");
    story.guess("a", "look", "{}");
    story.end(story.readsOf("look").getLast(), refusal(pauseMillis));
    story.reply("slow", "1");
    long turnAt = story.now();
    while (story.readsOf("look").size() == 1 && story.status("a") == Status.RUNNING) {
      story.pass(1_000);
    }
    story.reply("look", "2");

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.now() - turnAt).isEqualTo(waitMillis);
  }

  @Test
  void aShedGuessUsesNoneOfTheTimeToADeadline() {
    var story =
        new Story("deadline: 15s\nsteps: [{id: slow, tool: owners}, {id: look, tool: logs}]");
    story.submit("a");
    story.guess("a", "look", "{}");
    story.end(story.readsOf("look").getLast(), refusal(30_000));

    story.reply("slow", "1");

    assertThat(story.readsOf("look")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTimeWithNoLeaderUsesNoneOfIt(boolean inFlight) {
    var story = started("{id: look, tool: logs, retry_for: 22s}");
    story.end(story.reads.getLast(), refusal(6_000));
    story.pass(inFlight ? 6_000 : 1_000);
    story.passUnnoticed(60_000);
    story.failOver();
    for (int refusals = 0; refusals < 2; refusals++) {
      story.end(story.reads.getLast(), refusal(6_000));
      assertThat(story.status("a")).isEqualTo(Status.RUNNING);
      story.pass(6_000);
    }

    story.end(story.reads.getLast(), refusal(6_000));

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void aShedGuessUsesNoneOfAPollsTime() {
    var story =
        new Story(
            """
            steps:
              - {id: slow, tool: owners}
              - {id: look, tool: logs, until: output.ok, every: 1s, for: 10s}
            """);
    story.submit("a");
    story.guess("a", "look", "{}");
    story.end(story.readsOf("look").getLast(), refusal(20_000));
    story.reply("slow", "1");
    while (story.readsOf("look").size() == 1) {
      story.pass(1_000);
    }
    story.reply("look", "{'ok': false}");

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aGuessesPauseDoesNotEndTheRetriesOfTheAttemptBesideIt() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    story.guess("a", "look", "{}");
    story.end(story.reads.getLast(), refusal(30_000));
    story.end(story.reads.getFirst(), ERROR);

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aToolThatRejectsOneOfTwoOpenAttemptsFailsNoStep(boolean hedge) {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    story.guess("a", "look", "{}");

    story.end(story.reads.get(hedge ? 1 : 0), new Outcome.Rejected("HTTP 409", true));
    story.end(story.reads.get(hedge ? 0 : 1), Story.success("1"));

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void oneThatFindsBothInConflictIsAskedOnceAlone() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    story.guess("a", "look", "{}");
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(story.status("a")).isEqualTo(Status.RUNNING);
      story.end(story.reads.get(attempt), new Outcome.Rejected("HTTP 409", true));
      story.pass(1_000);
    }

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anyOtherRejectionFailsTheStepAsSoonAsNoCopyIsOpen(boolean hedgeFirst) {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    story.guess("a", "look", "{}");
    story.end(story.reads.get(hedgeFirst ? 1 : 0), new Outcome.Rejected("HTTP 422", false));
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    story.end(story.reads.get(hedgeFirst ? 0 : 1), new Outcome.Rejected("HTTP 422", false));

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.reads).hasSize(2);
  }

  @Test
  void aCopyThatIsRejectedBesideAStaleEarlyReadIsSentAgain() {
    var story = new Story("steps: [{id: slow, tool: owners}, {id: look, tool: logs}]");
    story.stage.redefine("logs", "fresh_for", "1s");
    story.submit("a");
    story.guess("a", "look", "{}");
    story.stage.planning = false;
    story.pass(2_000);
    story.reply("slow", "1");

    story.end(story.readsOf("look").get(1), new Outcome.Rejected("HTTP 409", true));
    story.end(story.readsOf("look").getFirst(), Story.success("1"));
    story.pass(1_000);

    assertThat(story.readsOf("look")).hasSize(3);
  }

  @Test
  void aRefusedHedgeUsesNoneOfAPollsTime() {
    var story = new Story("steps: [{id: look, tool: logs, until: output.ok, every: 1s, for: 10s}]");
    story.submit("a");
    story.stage.sure = true;
    story.guess("a", "look", "{}");
    story.stage.planning = false;
    story.end(story.reads.get(1), refusal(12_000));
    story.end(story.reads.getFirst(), Story.success("{'ok': false}"));

    story.pass(1_000);

    assertThat(story.reads).hasSize(3);
  }

  @Test
  void aPauseThatComesAfterItsStepsTimeoutIsKeptToo() {
    var story = started("{id: look, tool: owners, timeout: 1s}");
    CallId slow = story.reads.getFirst().call().id();
    story.pass(1_000);
    story.report(new FromWorker.ReadOverdue(slow));
    story.report(new FromWorker.ReadDropped(slow, refusal(3_000), 1_001));

    story.pass(2_999);
    assertThat(story.reads).hasSize(1);
    story.pass(1);
    assertThat(story.reads).hasSize(2);
  }

  @Test
  void aSlowRefusalThatEndsTheRetriesIsNamed() {
    var story = started("{id: look, tool: logs, timeout: 1s}");
    story.pass(1_100);
    story.report(
        new FromWorker.ReadEnded(story.reads.getFirst().call().id(), refusal(60_000), 1_100));

    assertThat(story.get("a").steps().getFirst().error()).startsWith("HTTP 429");
  }

  @Test
  void aHedgesErrorDoesNotEndThePauseThatTheAttemptBesideItGot() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    story.guess("a", "look", "{}");
    story.end(story.reads.getFirst(), refusal(3_000));
    story.end(story.reads.getLast(), ERROR);

    story.pass(2_999);
    assertThat(story.reads).hasSize(2);
    story.pass(1);
    assertThat(story.reads).hasSize(3);
  }

  @Test
  void anEarlyAttemptThatWasSlowToReachItsToolUsesNoneOfIt() {
    var story =
        new Story(
            "steps: [{id: slow, tool: logs}, {id: look, tool: owners, timeout: 1s, retry_for: 6s}]");
    story.submit("a");
    story.guess("a", "look", "{}");
    story.permits.full = true;
    story.reply("slow", "1");
    story.pass(3_000);
    story.report(new FromWorker.ReadOverdue(story.readsOf("look").getFirst().call().id()));
    story.pass(4_999);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.pass(1);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void aRetryDoesNotWaitForLongBehindItsOwnEarlyAttempt() {
    var story =
        new Story(
            "steps: [{id: slow, tool: logs}, {id: look, tool: owners, timeout: 6s, retry_for: 1s}]");
    story.submit("a");
    story.guess("a", "look", "{}");
    story.permits.full = true;
    story.pass(1_000);
    story.reply("slow", "1");
    story.pass(5_000);
    story.report(new FromWorker.ReadOverdue(story.readsOf("look").getFirst().call().id()));
    story.pass(999);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.pass(1);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void aNewLeaderKeepsAPauseThatNoLeaderHasHeardOf() {
    var story = started("{id: look, tool: logs}");
    ToWorker.Read read = story.reads.getFirst();
    story.pass(1_000);
    story.failOver(
        new FromWorker.HeldRead(read.call().id(), read.version(), false, 1_000, refusal(3_000), 0));

    story.pass(1_999);
    assertThat(story.reads).hasSize(1);
    story.pass(1);
    assertThat(story.reads).hasSize(2);
  }

  @Test
  void alsoIfTheWorkerThatHoldsItIsSlowToSaySo() {
    var story = started("{id: look, tool: logs}");
    ToWorker.Read read = story.reads.getFirst();
    story.elect();
    story.pass(900);

    var held =
        new FromWorker.HeldRead(read.call().id(), read.version(), false, 900, refusal(10_000), 0);
    story.report(new FromWorker.Holding(0, 2, List.of(held)));

    assertThat(story.reads).hasSize(1);
  }

  @Test
  void aNewLeaderWaitsNoLongerForAWorkerThatIsDown() {
    var story = started("{id: look, tool: logs}");
    story.elect();
    story.pass(1_500);
    assertThat(story.reads).hasSize(1);

    story.on(new Event.WorkerLost(Story.WORKER));

    assertThat(story.reads).hasSize(2);
  }

  @Test
  void norForeverForOneThatStaysUpAndNeverSays() {
    var story = started("{id: look, tool: logs}");
    story.elect();

    story.pass(3_000);

    assertThat(story.reads).hasSize(2);
  }

  @Test
  void anEarlyReadsPauseOutlastsAFailOverWhileItsWorkflowRests() {
    var story = started("{id: one, tool: logs}, {id: rest, wait: 1s}, {id: two, tool: metrics}");
    story.stage.planning = true;
    story.guess("a", "two", "{}");
    story.stage.planning = false;
    ToWorker.Read early = story.readsOf("two").getFirst();
    CallId id = early.call().id();
    story.failOver(new FromWorker.HeldRead(id, early.version(), false, 0, refusal(3_000), 0));
    story.reply("one", "1");
    story.pass(900);

    story.failOver(); // No worker holds it now.
    story.pass(2_099);
    assertThat(story.readsOf("two")).hasSize(1);
    story.pass(1);
    assertThat(story.readsOf("two")).hasSize(2);
  }

  @Test
  void aWaitForAnotherWorkflowsCallCountsOnce() {
    var story = new Story("steps: [{id: look, tool: metrics, timeout: 5s, retry_for: 10s}]");
    story.submit("a");
    story.pass(30);
    story.permits.full = true;
    story.on(new Event.WorkerLost(Story.WORKER));
    story.pass(30);
    String tool = requireNonNull(story.stage.tool("default", "metrics")).digest();
    var query = SharedQuery.of("default", tool, Dialect.SORTING, Story.json("{}"));
    var neighbour =
        new CallSearch(story.sharedReads, query, new Requirement(null, 0, 0, 0), () -> {});
    assertThat(neighbour.offer(new CallId(7, 1, 1), 10_000, story.now())).isTrue();
    story.pass(5_500);
    story.end(story.reads.getFirst(), refusal(0));

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aPreparedCallThatIsRefusedAfterTheSubmissionIsMadeAgain() {
    var story = new Story("prepare: true\nsteps: [{id: look, tool: logs}]");
    story.ask(
        new Request.Prepare(
            Story.key("a"), "story", Story.json("{}"), Mode.SPECULATIVE, Map.of(), 0));
    story.pass(20_000);
    story.submit("a");
    story.end(story.reads.getFirst(), new Outcome.Rejected("HTTP 404", false));
    story.pass(1);
    assertThat(story.reads).hasSize(2);

    story.end(story.reads.getLast(), new Outcome.Rejected("HTTP 404", false));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void attemptsThatGuessesCrowdOutUseNoneOfItForAMinute() {
    var story = started("{id: look, tool: logs, retry_for: 1s}");
    story.permits.crowded = true;
    long start = story.now();
    while (story.status("a") == Status.RUNNING) {
      story.end(story.reads.getLast(), ERROR);
      story.pass(10);
    }

    assertThat(story.now() - start).isBetween(60_000L, 72_000L);
  }

  @Test
  void norAnyOfAPollsTime() {
    var story = started("{id: look, tool: owners, until: output.ok, every: 1s, for: 10s}");
    story.permits.crowded = true;
    for (int seconds = 0; seconds < 15; seconds++) {
      story.end(story.reads.getLast(), ERROR);
      story.pass(1_000);
    }
    for (int sent = story.reads.size(); story.reads.size() == sent; ) {
      story.end(story.reads.getLast(), ERROR);
      story.pass(100);
    }
    story.permits.crowded = false;

    story.reply("look", "{'ok': false}");

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aPollsRetriesEndWithItsFor() {
    var story = started("{id: look, tool: owners, until: output.ok, every: 1s, for: 2s}");
    for (int millis = 0; millis < 2_100; millis++) {
      story.end(story.reads.getLast(), ERROR);
      story.pass(1);
    }

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void aReplyThatWasSlowToArriveDoesNotEndAPoll() {
    var story = started("{id: look, tool: owners, until: output.ok, every: 1s, for: 2s}");
    story.pass(5_000);
    story.reply("look", "{'ok': false}");
    story.pass(1_000);
    story.reply("look", "{'ok': true}");

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }
}
