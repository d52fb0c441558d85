package dev.forkline.core.guard.servers;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.servers.ServerMail.View;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SavedLoadTest {
  private static final String SERVER = "logs:80";

  private static View viewAfterARestart(View saved) {
    var servers = new Servers(() -> {});
    servers.recall(List.of(saved));
    return new ServerLedger(1, 10_000)
        .hear("c0", servers.gate(SERVER).report("c0", Formats.NEWEST, 10_000), 10_000);
  }

  @Test
  void onlyAProvedLoadIsBelievedAfterARestart() {
    var ofTheLastRelease =
        new View(
            SERVER,
            1,
            1,
            0,
            0,
            false,
            false,
            8,
            Capacity.UNKNOWN,
            Map.of(),
            null,
            null,
            null,
            null,
            null);
    assertThat(viewAfterARestart(ofTheLastRelease).shown()).isZero();

    var gate = new ServerGate(SERVER, () -> {});
    var ledger = new ServerLedger(1, 100);
    gate.recall(ofTheLastRelease);
    gate.take("c0", ledger.hear("c0", gate.report("c0", Formats.NEWEST, 100), 100), 100);
    gate.enter("/logs", false, true, 100).end(new Outcome.Succeeded(Json.NULL, null), 300, 400);
    gate.take("c0", ledger.hear("c0", gate.report("c0", Formats.NEWEST, 400), 400), 400);
    assertThat(viewAfterARestart(requireNonNull(gate.memory())).shown()).isOne();
  }
}
