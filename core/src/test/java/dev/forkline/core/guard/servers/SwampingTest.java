package dev.forkline.core.guard.servers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

/** When a server whose calls have timed out may be believed again. */
class SwampingTest {
  private static final Outcome ANSWER = new Outcome.Succeeded(Json.NULL, null);
  private static final Outcome TIME_OUT = new Outcome.Unknown("it timed out", 0);

  private final Swamping swamping = new Swamping();

  private void end(int calls, Outcome outcome) {
    for (int call = 0; call < calls; call++) {
      swamping.ended(outcome, 10_000, 0);
    }
  }

  @Test
  void aSmallServerRestsForTenMinutes() {
    end(20, TIME_OUT);
    end(500, ANSWER);

    assertThat(swamping.lasts(599_999)).isTrue();
    assertThat(swamping.lasts(600_000)).isFalse();
  }

  @Test
  void aBusyOneRestsUntilItHasAnsweredManyCallsSinceItsLatestOutage() {
    end(20, TIME_OUT);
    end(4_000, ANSWER);
    end(20, TIME_OUT);
    end(4_999, ANSWER);
    assertThat(swamping.lasts(1)).isTrue();

    end(1, ANSWER);

    assertThat(swamping.lasts(1)).isFalse();
  }
}
