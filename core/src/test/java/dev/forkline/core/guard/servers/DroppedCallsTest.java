package dev.forkline.core.guard.servers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.servers.ServerMail.PathView;
import dev.forkline.core.guard.servers.ServerMail.View;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server seems to get slower above 100 calls, and one call there is long overdue. */
class DroppedCallsTest {
  private static final String PATH = "/logs";

  private final ServerGate gate = new ServerGate("logs:80", () -> {});

  private int windowAt(long now) {
    var bent = new Capacity(100, 100, true, 0, 0);
    var path = new PathView(0, 1_000, bent, bent, null);
    gate.take(
        "keeper",
        new View(
            "logs:80",
            now,
            1,
            0,
            0,
            false,
            false,
            130,
            bent,
            Map.of(PATH, path),
            130,
            null,
            null,
            null,
            null),
        now);
    return gate.room(PATH, 0, false, now).window();
  }

  private void anOverdueCallEnds(Outcome outcome) {
    assertThat(windowAt(0)).isGreaterThan(100);
    ServerCall call = gate.enter(PATH, true, true, 0);
    var _ = gate.report("keeper", Formats.NEWEST, 2_000);
    call.end(outcome, 30_000, 30_000);
  }

  @Test
  void ifItTimesOutGuessesStayBelowThatLoadForAWhile() {
    anOverdueCallEnds(new Outcome.Unknown("time-out", 0));

    assertThat(windowAt(30_000)).isLessThan(90);
    assertThat(windowAt(150_000)).isGreaterThan(100);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "20, false"})
  void thousandsOfAnswersClearItOfAChanceLossButNotOfMany(int lost, boolean cleared) {
    for (int call = 0; call < lost; call++) {
      windowAt(0);
      ServerCall dropped = gate.enter(PATH, true, true, 0);
      var _ = gate.report("keeper", Formats.NEWEST, 2_000);
      dropped.end(new Outcome.Unknown("time-out", 0), 900, 2_000);
    }

    for (int call = 0; call < 5_000; call++) {
      gate.enter(PATH, false, true, 3_000).end(new Outcome.Succeeded(Json.NULL, null), 0, 3_000);
    }

    assertThat(windowAt(30_000) > 100).isEqualTo(cleared);
  }

  @Test
  void ifItIsAnsweredTheServerOnlyQueues() {
    anOverdueCallEnds(new Outcome.Succeeded(Json.NULL, null));

    assertThat(windowAt(30_000)).isGreaterThan(100);
  }
}
