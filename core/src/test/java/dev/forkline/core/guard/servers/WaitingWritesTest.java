package dev.forkline.core.guard.servers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write waits for a view of its server, and a pause of its node outlasts that wait. */
class WaitingWritesTest {
  private static final long NOON = 1_800_000_000_000L;

  private final ServerGate gate = new ServerGate("pager:443", () -> {});

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itLeavesWhenThePauseIsOver(boolean anotherWaitedAnHourAgo) {
    if (anotherWaitedAnHourAgo) {
      waitingWrite(NOON - 3_600_000);
      gate.releaseWrites(NOON - 3_600_000);
      assertThat(gate.releaseWrites(NOON - 3_599_700)).hasSize(1);
    }
    gate.releaseWrites(NOON - 1_000);
    ServerCall write = waitingWrite(NOON);

    assertThat(gate.releaseWrites(NOON + 600)).hasSize(1);
    assertThat(write.isWaiting()).isFalse();
  }

  private ServerCall waitingWrite(long now) {
    ServerCall write = gate.enterWrite("/page", LossAtStake.DOUBT, Long.MAX_VALUE, () -> {}, now);
    assertThat(write.isWaiting()).isTrue();
    return write;
  }
}
