package dev.forkline.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.Uplink;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A write whose socket outlasts its time-out is reported as ended only once that is closed. */
class LingeringTest extends Rig {
  private final CountDownLatch hungUp = new CountDownLatch(1);

  @BeforeEach
  void neverAnswer() {
    server.script =
        request -> {
          try {
            request.socket().getInputStream().read();
          } finally {
            hungUp.countDown();
          }
        };
  }

  private FromWorker nextReport() throws InterruptedException {
    return leader.report(FromWorker.class, _ -> true);
  }

  private CallId overdue(String... fields) throws Exception {
    CallId call =
        leader.releaseTimed(tool("write", "timeout: 2s", String.join("\n", fields)), "{}");
    assertThat(nextReport())
        .isInstanceOfSatisfying(
            FromWorker.WriteOpen.class,
            open -> assertThat(open.toolMillis()).isGreaterThanOrEqualTo(2_000));
    return call;
  }

  @Test
  void itStaysOpenUntilItsLateReply() throws Exception {
    CallId call = overdue();
    leader.order(new ToWorker.Inquire(call, StandInLeader.WRITE, 0));
    assertThat(nextReport()).isInstanceOf(FromWorker.WriteOpen.class);

    server.seen.getFirst().reply(200, "7");

    assertThat(leader.outcomeOf(call)).isEqualTo(success("7"));
  }

  @Test
  void aLateAnswerThatAsksForAnotherTryIsPassedOn() throws Exception {
    CallId call = overdue();

    server.seen.getFirst().reply(429, "");

    assertThat(leader.outcomeOf(call)).isInstanceOf(Outcome.NotApplied.class);
  }

  @Test
  void aLateRefusalOnlyEndsIt() throws Exception {
    CallId call = overdue();

    server.seen.getFirst().reply(400, "");

    assertThat(leader.outcomeOf(call))
        .isEqualTo(new Outcome.Unknown("after its time-out: HTTP 400", 0));
  }

  @Test
  void itEndsWithinItsToolsWindow() throws Exception {
    assertThat(leader.outcomeOf(overdue("deduplicates: 2200ms")))
        .isEqualTo(new Outcome.Unknown("no reply within 2000 ms", 0));
    assertThat(hungUp.await(30, SECONDS)).isTrue();
  }

  @Test
  void aResendIsCutOffWhenItsToolMayHaveForgottenTheFirstAttempt() throws Exception {
    long cutAt = leader.await(Uplink.Heartbeat.class, _ -> true).clockMillis() + 3_000;

    CallId call =
        leader.release(
            tool("write", "timeout: 1h"), "{}", it -> it.wantingTimes().cuttingAt(cutAt));

    assertThat(hungUp.await(30, SECONDS)).isTrue();
    assertThat(leader.outcomeOf(call)).asString().contains("Unknown", "forgotten the key");
  }

  @Test
  void aDrainEndsIt() throws Exception {
    CallId call = overdue();

    worker.drain();

    assertThat(hungUp.await(30, SECONDS)).isTrue();
    assertThat(leader.outcomeOf(call)).isInstanceOf(Outcome.Unknown.class);
  }
}
