package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write's {@code retry_for} counts no delay of the cluster, nor an operator's hold. */
class WriteRetryTimeTest {
  private static final Outcome REFUSAL = new Outcome.NotApplied("HTTP 429", 6000, true);

  private final Story story = new Story("steps: [{id: act, tool: page, retry_for: 15s}]");

  @ParameterizedTest
  @ValueSource(strings = {"hold", "no worker"})
  void aDelayBetweenAttemptsUsesNoneOfIt(String delay) {
    story.submit("a");
    story.endWrite(REFUSAL);
    story.stage.holding = delay.equals("hold");
    story.stage.connected = delay.equals("hold");
    story.pass(60_000);
    story.stage.holding = false;
    story.stage.connected = true;
    story.pass(200);

    story.endWrite(REFUSAL);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.pass(6000);
    story.endWrite(REFUSAL);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void norDoesADoubtThatASilentWorkerEnds() {
    story.submit("a");
    story.stage.connected = false;
    story.pass(60_000);
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
    story.stage.connected = true;
    story.endWrite(new Outcome.NotSent());
    story.pass(200);

    story.endWrite(REFUSAL);

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void norAWaitForGuessesAtAToolWithALimit() {
    story.stage.redefine("page", "max_concurrency", 100);
    story.submit("a");
    story.endWrite(REFUSAL);
    story.permits.full = true;
    story.permits.guessWaitMillis = 54_000;
    story.pass(60_000);
    story.admit();

    story.endWrite(REFUSAL);

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aResendThatIsStillQueuedHeedsTheLateRefusalOfTheAttemptBefore() {
    var resent = new Story("steps: [{id: act, tool: ticket}]");
    resent.submit("a");
    resent.permits.full = true;
    resent.pass(8_000);
    resent.endWrite(REFUSAL);
    resent.permits.full = false;
    resent.admit();

    resent.pass(5_999);
    assertThat(resent.writes).hasSize(1);
    resent.pass(1);
    assertThat(resent.writes).hasSize(2);
  }

  @Test
  void theWaitForThatRefusalUsesNoneOfItsRetryTime() {
    var resent = new Story("steps: [{id: act, tool: ticket, retry_for: 10s}]");
    resent.submit("a");
    resent.permits.full = true;
    resent.on(new Event.WorkerLost(Story.WORKER));
    resent.pass(30_000);
    resent.endWrite(new Outcome.NotApplied("HTTP 429", 1_000, true));
    resent.permits.full = false;
    resent.admit();

    resent.pass(1_000);
    assertThat(resent.writes).hasSize(2);
  }

  @Test
  void aDoubtAfterAnUnsentResendSaysThatTheWriteMayHaveBeenApplied() {
    var resent = new Story("steps: [{id: act, tool: ticket}]");
    resent.submit("a");
    resent.endWrite(new Outcome.Unknown("HTTP 502", 0));
    resent.pass(1_000);
    resent.passUnnoticed(3_600_000);

    resent.endWrite(new Outcome.NotSent());

    assertThat(resent.doubt("a").reason()).startsWith("an earlier attempt may have been applied");
  }

  @Test
  void aResendWaitsForGuessesOnlyForAPartOfItsToolsWindow() {
    story.stage.redefine("page", "deduplicates", "20s");
    story.submit("a");
    long sentAt = story.now();

    story.endWrite(new Outcome.Unknown("HTTP 502", 0));
    story.pass(1_000);

    assertThat(story.permits.patientUntil.getLast()).isBetween(sentAt, sentAt + 10_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWaitAtTheGateDoesOnlyIfItsToolDeclaresALimit(boolean declared) {
    if (declared) {
      story.stage.redefine("page", "max_concurrency", 1);
    }
    story.submit("a");
    story.endWrite(REFUSAL);
    story.permits.full = true;
    story.pass(60_000);
    story.admit();

    story.endWrite(REFUSAL);

    assertThat(story.writes).hasSize(2);
    assertThat(story.status("a")).isEqualTo(declared ? Status.FAILED : Status.RUNNING);
  }
}
