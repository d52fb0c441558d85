package dev.forkline.core.guard.servers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

/** When a server whose calls have timed out may be believed again. */
class MassTimeoutsTest {
  private static final Outcome ANSWER = new Outcome.Succeeded(Json.NULL, null);
  private static final Outcome TIME_OUT = new Outcome.Unknown("it timed out", 0);

  private final MassTimeouts massTimeouts = new MassTimeouts();

  private void end(int calls, Outcome outcome) {
    for (int call = 0; call < calls; call++) {
      massTimeouts.ended(outcome, 10_000, 0);
    }
  }

  @Test
  void aSmallServerRestsForTenMinutes() {
    end(20, TIME_OUT);
    end(500, ANSWER);

    assertThat(massTimeouts.lasts(599_999)).isTrue();
    assertThat(massTimeouts.lasts(600_000)).isFalse();
  }

  @Test
  void aBusyOneRestsUntilItHasAnsweredManyCallsSinceItsLatestOutage() {
    end(20, TIME_OUT);
    end(4_000, ANSWER);
    end(20, TIME_OUT);
    end(4_999, ANSWER);
    assertThat(massTimeouts.lasts(1)).isTrue();

    end(1, ANSWER);

    assertThat(massTimeouts.lasts(1)).isFalse();
  }
}
