package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Status;
import dev.forkline.core.worker.WorkerEffect;
import dev.forkline.core.worker.WorkerEvent;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.runbook.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A {@code Retry-After} is in the log, or until then at a real desk, and every leader waits it out.
 */
class HeldPauseTest {
  private final WorkerState state = new WorkerState();
  private Story story = started("{id: look, tool: logs, retry_for: 1m}");

  private static Story started(String steps) {
    var story = new Story("steps: [" + steps + "]");
    story.submit("a");
    return story;
  }

  private static Outcome refusal(long retryAfterMillis) {
    return new Outcome.NotApplied("HTTP 429", retryAfterMillis, true);
  }

  /** What the worker says of it is lost. */
  private List<WorkerEffect> atWorker(WorkerEvent event) {
    return state.on(event, story.now());
  }

  private void heard(WorkerEvent event) {
    for (WorkerEffect effect : atWorker(event)) {
      if (effect instanceof WorkerEffect.Tell(_, var report)) {
        story.report(report);
      }
    }
  }

  private CallId order(String step) {
    ToWorker.Read read = story.readsOf(step).getLast();
    atWorker(new WorkerEvent.Ordered("c0", read));
    return read.call().id();
  }

  private void failOver() {
    story.otherOrders.stream()
        .filter(ToWorker.Forget.class::isInstance)
        .forEach(order -> atWorker(new WorkerEvent.Ordered("c0", order)));
    atWorker(new WorkerEvent.TimePassed());
    story.elect();
    heard(new WorkerEvent.Ordered("c1", new ToWorker.Adopt(0, 2)));
  }

  /** The worker rounds an age up, by a millisecond that any real report spends on its way. */
  private void assertRetriedAt(long time) {
    story.pass(time - 2 - story.now());
    assertThat(story.readsOf("look")).hasSize(1);
    story.pass(2);
    assertThat(story.readsOf("look")).hasSize(2);
  }

  private void refuseAnEarlyRead(boolean sure, long pauseMillis) {
    story = started("{id: slow, tool: owners}, {id: look, tool: logs, retry_for: 10m}");
    story.stage.sure = sure;
    story.guess("a", "look", "{}");
    story.stage.planning = false;
    heard(new WorkerEvent.CallEnded(order("look"), refusal(pauseMillis)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itRunsFromTheReplyThoughTheWorkerStalledOrWaitedForRoom(boolean stalled) {
    CallId call = order("look");
    if (!stalled) {
      atWorker(new WorkerEvent.WaitBegan(call));
    }
    story.pass(4_000);
    atWorker(stalled ? new WorkerEvent.Stalled(4_000) : new WorkerEvent.WaitEnded(call));
    story.pass(100);
    atWorker(new WorkerEvent.CallEnded(call, refusal(3_000)));
    long endsAt = story.now() + 3_000;
    story.pass(500);

    failOver();

    assertRetriedAt(endsAt);
  }

  @Test
  void aStallDoesNotMakeItLongerThanItsStepAllows() {
    story = started("{id: look, tool: logs, retry_for: 3s}");
    CallId call = order("look");
    story.pass(20_000);
    atWorker(new WorkerEvent.Stalled(20_000));
    atWorker(new WorkerEvent.CallEnded(call, refusal(3_000)));

    failOver();

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    assertRetriedAt(story.now() + 3_000);
  }

  @Test
  void itHoldsThoughItsStepHadStoppedWaiting() {
    story = started("{id: look, tool: owners, timeout: 1s}");
    CallId call = order("look");
    story.permits.full = true;
    story.pass(1_000);
    heard(new WorkerEvent.TimePassed());
    story.pass(600);
    assertThat(story.forgotten()).contains(call);
    atWorker(new WorkerEvent.Ordered("c0", new ToWorker.Forget(List.of(call))));
    story.otherOrders.clear();
    atWorker(new WorkerEvent.CallEnded(call, refusal(8_000)));
    story.permits.full = false;

    failOver();

    assertRetriedAt(story.now() + 8_000);
  }

  /** A poll or a later page is refused after 400 ms, and the step stops waiting at 1,000. */
  private CallId timeOutInAPause(String retryFor, long pauseMillis) {
    story = started("{id: look, tool: owners, timeout: 1s, retry_for: " + retryFor + "}");
    CallId call = order("look");
    story.pass(400);
    heard(new WorkerEvent.AskedToWait(call, pauseMillis));
    story.pass(600);
    heard(new WorkerEvent.TimePassed());
    return call;
  }

  @Test
  void oneThatAnOpenReadWaitsOutOutlastsItsStepsTimeoutAndItsJobIsStopped() {
    CallId call = timeOutInAPause("1m", 12_000);
    long endsAt = story.now() + 11_400;
    story.pass(600);

    assertThat(story.forgotten()).contains(call);
    assertRetriedAt(endsAt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thatOneOutlastsItsLeaderToo(boolean ended) {
    CallId call = timeOutInAPause("1m", 12_000);
    long endsAt = story.now() + 11_400;
    story.pass(600);
    atWorker(new WorkerEvent.Ordered("c0", new ToWorker.Forget(List.of(call))));
    story.otherOrders.clear();
    if (ended) {
      heard(new WorkerEvent.CallEnded(call, new Outcome.Rejected("not wanted", false)));
    }

    failOver();

    assertRetriedAt(endsAt);
  }

  @Test
  void thatOneFailsItsStepAtOnceIfItIsTooLong() {
    timeOutInAPause("10s", 12_000);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void thatOneIsNoLongerBecauseItsReadEndsLate() {
    CallId call = timeOutInAPause("15s", 12_000);
    long endsAt = story.now() + 11_400;
    story.pass(10_000);
    heard(new WorkerEvent.CallEnded(call, Story.success("1")));

    assertRetriedAt(endsAt);
  }

  @Test
  void oneThatComesJustAfterItsStepsTimeoutHoldsTheRetry() {
    CallId call = timeOutInAPause("1m", 0);

    heard(new WorkerEvent.AskedToWait(call, 8_000));

    assertRetriedAt(story.now() + 8_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEarlyReadsOutlastsTheWorkersOtherResults(boolean sure) {
    refuseAnEarlyRead(sure, 300_000);
    long endsAt = story.now() + 300_000;
    story.pass(150_000);

    failOver();
    story.reply("slow", "1");

    assertRetriedAt(endsAt);
    atWorker(new WorkerEvent.TimePassed());
    assertThat(state.remembered()).isZero();
  }

  @Test
  void anEarlyReadsOutlastsItsLeaderAndItsWorker() {
    refuseAnEarlyRead(true, 30_000);
    long endsAt = story.now() + 30_000;

    story.failOver(); // The worker has restarted too, and holds nothing.
    story.reply("slow", "1");

    assertRetriedAt(endsAt);
  }

  @ParameterizedTest
  @CsvSource({
    "description, Logs, false",
    "fresh_for, 5s, false",
    "share_for, 5s, false",
    "timeout, 9s, false",
    "timeout, 9s, true"
  })
  void itOutlastsAChangeThatLeavesItsRequestAsItWas(String field, String value, boolean newLeader) {
    refuseAnEarlyRead(true, 30_000);
    long endsAt = story.now() + 30_000;

    story.stage.redefine("logs", field, value);
    if (newLeader) {
      failOver();
    }
    story.reply("slow", "1");

    assertRetriedAt(endsAt);
    assertThat(story.reads.getLast().call().tool().tree().path(field).asText()).isEqualTo(value);
  }

  @Test
  void oneFromItsStepsTurnOutlastsANewLimitAndItsLeader() {
    heard(new WorkerEvent.CallEnded(order("look"), refusal(30_000)));
    long endsAt = story.now() + 30_000;

    story.stage.redefine("logs", "max_concurrency", 20);
    failOver();

    assertRetriedAt(endsAt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itEndsWithAChangeThatMendsItsRequest(boolean newLeader) {
    refuseAnEarlyRead(true, 30_000);

    story.stage.redefine("logs", "url", "http://127.0.0.1/mended");
    if (newLeader) {
      failOver();
    }
    story.reply("slow", "1");

    assertThat(story.readsOf("look")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"url, http://127.0.0.1/mended, 2", "pool, other, 2", "timeout, 9s, 1"})
  void aWorkflowThatNothingElseWakesSeesAChangeOfItsRequest(String field, String value, int reads) {
    story.stage.planning = false;
    story.end(story.readsOf("look").getLast(), refusal(50_000));
    story.pass(5_000);
    story.stage.redefine("logs", field, value);
    story.pass(2_000);
    assertThat(story.readsOf("look")).hasSize(reads);
  }

  @Test
  void onlyAHedgeThatWasOrderedBeforeTheRefusalWasHeardLeaves() {
    ToWorker.Read first = story.readsOf("look").getLast();
    story.guess("a", "look", "{}");
    ToWorker.Read hedge = story.readsOf("look").getLast();
    story.end(first, refusal(30_000));
    story.guess("a", "look", "{}");
    story.end(hedge, new Outcome.NotSent());
    story.guess("a", "look", "{}");
    story.pass(29_000);
    assertThat(story.readsOf("look")).containsExactly(first, hedge);
  }

  @Test
  void aGuessesOutlastsANewLimit() {
    refuseAnEarlyRead(false, 30_000);

    story.stage.redefine("logs", "max_concurrency", 20);
    story.reply("slow", "1");

    assertThat(story.readsOf("look")).hasSize(1);
  }

  @Test
  void oneThatIsTooLongForItsStepOutlastsANewLimit() {
    refuseAnEarlyRead(true, 3_600_000);

    story.stage.redefine("logs", "max_concurrency", 20);
    story.reply("slow", "1");

    assertThat(story.readsOf("look")).hasSize(1);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewLeaderCannotTellWhatCausedItAndAsksOnceMore(boolean sure) {
    refuseAnEarlyRead(sure, 3_600_000);

    story.failOver();
    story.reply("slow", "1");
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.end(story.readsOf("look").getLast(), new Outcome.NotApplied("HTTP 429", 3_600_000, true));

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.readsOf("look")).hasSize(2);
  }

  @Test
  void itOutlastsTwoChangesOfItsToolAndTwoLeaders() {
    story = started("{id: slow, tool: owners}, {id: look, tool: logs, retry_for: 10m}");
    story.stage.redefine("logs", "timeout", "8s");
    story.guess("a", "look", "{}");
    story.stage.planning = false;
    story.end(story.readsOf("look").getLast(), refusal(30_000));
    long endsAt = story.now() + 30_000;

    story.failOver();
    story.stage.redefine("logs", "timeout", "9s");
    story.failOver();
    story.reply("slow", "1");

    assertRetriedAt(endsAt);
  }

  @Test
  void aNewLeaderMakesNoGuessAtTheSameRequest() {
    story = started("{id: look, tool: logs, retry_for: 1m}, {id: last, tool: owners}");
    story.end(story.readsOf("look").getLast(), refusal(30_000));
    story.failOver();

    story.stage.redefine("logs", "timeout", "9s");
    story.guess("a", "look", "{}");

    assertThat(story.readsOf("look")).hasSize(1);
  }

  @Test
  void anOrderThatHasWaitedForTheLogDoesNotLeaveInAPause() {
    story = started("{id: look, tool: scarce, timeout: 1s, retry_for: 1m}");
    ToWorker.Read first = story.readsOf("look").getLast();
    story.pass(20_000); // The next order needs a new allowance.
    story.replicating = false;
    story.report(new FromWorker.ReadOverdue(first.call().id()));
    story.pass(3_000);
    assertThat(story.permits.open).isEqualTo(2);
    assertThat(story.readsOf("look")).hasSize(1);

    story.end(first, refusal(30_000));
    long endsAt = story.now() + 30_000;
    story.replicating = true;

    assertRetriedAt(endsAt);
  }

  @Test
  void oneOfAReadThatWasDroppedWhileOpenIsLoggedToo() {
    story =
        started(
            "{id: slow, tool: owners}, {id: nap, wait: 5s}, {id: look, tool: logs, retry_for: 10m}");
    story.guess("a", "look", "{}");
    story.stage.planning = false;
    story.reply("slow", "1");
    story.report(new FromWorker.ReadEnded(order("look"), refusal(30_000), 1).dropped());
    long endsAt = story.now() + 30_000;

    story.failOver();

    assertRetriedAt(endsAt);
  }

  @Test
  void itsWorkerKeepsItUntilItIsCommitted() {
    story.replicating = false;
    CallId call = order("look");
    heard(new WorkerEvent.CallEnded(call, refusal(30_000)));
    story.pass(2_000);
    assertThat(story.forgotten()).isEmpty();

    story.replicating = true;
    story.pass(2_000);

    assertThat(story.forgotten()).contains(call);
  }

  @Test
  void theLogHoldsNothingOfAGuess() {
    story =
        started(
            "{id: slow, tool: owners}, {id: look, tool: logs, args: {who: '${{ steps.slow }}'}}");
    story.guess("a", "look", "{'who':'mallory'}");
    story.end(story.readsOf("look").getLast(), new Outcome.NotApplied("no mallory", 30_000, true));

    assertThat(story.get("a").progress().pauses()).hasSize(1);
    assertThat(story.batches.toString()).doesNotContain("mallory");
  }

  @Test
  void inTheThirdFormatOneFromItsStepsTurnOutlastsItsLeaderAndItsWorker() {
    long endsAt = story.now() + 30_000;
    var third =
        new OlderRecords(
            Formats.THIRD, (_, name, value) -> name.equals("notBefore") ? endsAt : value);

    story.under(
        third,
        () -> {
          story.end(story.readsOf("look").getLast(), refusal(30_000));
          assertThat(story.get("a").progress().retries()).hasSize(1);
        });

    assertRetriedAt(endsAt);
  }

  @Test
  void otherResultsDoNotPushItOut() {
    refuseAnEarlyRead(true, 30_000);
    Outcome result = Story.success("'" + "x".repeat(30_000) + "'");
    endOthers(1_200, result);

    failOver();
    story.reply("slow", "1");

    assertRetriedAt(story.now() + 30_000);
  }

  @Test
  void endlessOnesAreBoundedInBytes() {
    endOthers(100_000, refusal(Long.MAX_VALUE));

    assertThat(state.remembered()).isBetween(10_000, 70_000);
  }

  /** They are another shard's. */
  private void endOthers(int count, Outcome outcome) {
    ToWorker.Read model = story.reads.getLast();
    for (int number = 0; number < count; number++) {
      var id = new CallId(1, 1, number);
      var call = new ToolCall(id, Story.key("b"), "look", Json.NULL, Json.NULL, false, null, null);
      atWorker(new WorkerEvent.Ordered("c0", new ToWorker.Read(call, model.version())));
      atWorker(new WorkerEvent.CallEnded(id, outcome));
    }
  }
}
