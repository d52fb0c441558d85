package dev.forkline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.CallId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CadenceTest {
  private static final long SECOND = 1_000_000_000;

  private long now;
  private final Cadence cadence = new Cadence(() -> now);

  @ParameterizedTest
  @CsvSource({
    "2000, 5000, 16",
    "2000, 1000, 8",
    "5000, 1000, 2",
    "20000, 1000, 2",
    "20000, 5000, 4",
    "2000, 300, 2",
    "2000, 100, 0",
    "50, 5000, 0"
  })
  void onlyManySlowCallsGetATick(int perSecond, long tookMillis, long tickMillis) {
    endCalls(perSecond, tookMillis);

    assertThat(cadence.tickNanos()).isEqualTo(tickMillis * 1_000_000);
    assertThat(cadence.nanosUntil(Cadence.Slot.LINKS)).isBetween(0L, cadence.tickNanos());
  }

  @Test
  void quickCallsAreNotOutvotedBySlowOnes() {
    endCalls(2_000, 10_000, 5);

    assertThat(cadence.tickNanos()).isZero();
  }

  @Test
  void theTickEndsWithTheLoad() {
    endCalls(2_000, 5_000);
    now += SECOND;

    assertThat(cadence.tickNanos()).isZero();
  }

  private void endCalls(int perSecond, long... tookMillis) {
    for (int i = 0; i < perSecond; i++) {
      now += SECOND / perSecond;
      cadence.heard(
          new FromWorker.ReadEnded(
              new CallId(0, 1, i), new Outcome.NotSent(), tookMillis[i % tookMillis.length]));
    }
  }
}
