package dev.forkline.core.guard.servers;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.guard.servers.ServerMail.View;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SavedLoadTest {
  private static final String SERVER = "logs:80";

  private static View viewAfterARestart(View saved) {
    var servers = new Servers(() -> {});
    servers.recall(List.of(saved));
    return new ServerLedger(1, 10_000)
        .hear("c0", servers.gate(SERVER).report("c0", 10_000), 10_000);
  }

  @Test
  @KnownBug("HE2")
  void onlyAProvedLoadIsBelievedAfterARestart() {
    var ofTheLastRelease =
        new View(SERVER, 1, 1, 0, 0, false, false, 8, Capacity.UNKNOWN, Map.of());
    assertThat(viewAfterARestart(ofTheLastRelease).answered()).isZero();

    var gate = new ServerGate(SERVER, () -> {});
    gate.take("c0", ofTheLastRelease, 1);
    gate.enter("/logs", false, true, 1).end(new Outcome.Succeeded(Json.NULL, null), 1);
    assertThat(viewAfterARestart(requireNonNull(gate.memory())).answered()).isOne();
  }
}
