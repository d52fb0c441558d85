package dev.forkline.core.guard.servers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** A tool declares 100 slots, and has 70 calls open. Its server's other paths are well. */
class OverstatedLimitTest {
  @Test
  void itsDeclaredLimitCountsAsShown() {
    assertThat(placesForGuesses(0)).isGreaterThanOrEqualTo(30);
  }

  @Test
  void butNotOnceItsCallsHaveFailedAtALowerLoad() {
    assertThat(placesForGuesses(75)).isNotPositive();
    assertThat(placesForGuesses(90)).isBetween(1, 19);
  }

  private static int placesForGuesses(int failedAtLoad) {
    var own = new Capacity(10, 10, false, failedAtLoad, Long.MAX_VALUE);
    var server = new Capacity(1_000, 1_000, false, 0, 0);
    var paths = Map.of("check", new ServerMail.PathView(70, 0, own, server, null));
    var gate = new ServerGate("gateway:80", () -> {});
    gate.take(
        "keeper",
        new ServerMail.View(
            "gateway:80",
            0,
            2,
            500,
            0,
            false,
            false,
            1_000,
            server,
            paths,
            null,
            null,
            null,
            null,
            null),
        0);
    return gate.room("check", 100, false, 0).places();
  }
}
