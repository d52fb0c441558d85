package dev.forkline.e2e.format;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.codec.Formats;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The two ways in which history files could lose a step, on real processes. */
@Tag("long")
class ParkedHistoryTest {
  private static final Path THIRD_FORMATS_RELEASE =
      Path.of("../target/servers/forkline-467f7b0b/bin/forkline").toAbsolutePath().normalize();

  private final Random random = new Random(1);
  private final Map<String, String> parked = new LinkedHashMap<>();

  @TempDir Path directory;

  @Test
  void parkedWorkflowsOutlastAKillAsTheFormatRisesAndThenTheHistoryOnAFullBudget()
      throws IOException {
    try (var cluster = new LocalCluster(directory, 1, 1, "--replicas", 1, "--shards", 1)) {
      cluster.up(THIRD_FORMATS_RELEASE);
      Node coordinator = cluster.coordinators().getFirst();
      Api api = cluster.api();
      api.put("/runbooks/quick", json("{steps: [{id: 'a', wait: '1ms'}]}")).isCreated();
      String steps = "{steps: [{id: 'a', wait: '1ms'}, {id: 'b', approval: {message: 'Go?'}}]}";
      api.put("/runbooks/parks", json(steps)).isCreated();
      park(api);
      Files.writeString(coordinator.config(), "\nhistory: 5s\ndisk_budget: 1MiB\n", APPEND);
      for (Node node : cluster.nodes()) {
        node.kill();
        node.launch(Map.of());
      }
      await("the format rises")
          .pollInterval(Duration.ofMillis(300))
          .until(
              () -> {
                int format = api.ask("GET", "/v1/cluster", "").json().path("format").asInt();
                park(api);
                return format == Formats.NEWEST;
              });
      coordinator.kill();
      coordinator.launch(Map.of());

      for (int i = 0; i < 40; i++) {
        submit(api, "quick-" + i, "quick", text(100_000));
        park(api);
      }
      await("the others expire").until(() -> api.get("/workflows/quick-39").status() == 410);
      await("their files are thinned")
          .until(
              () -> Files.notExists(coordinator.data().resolve("stores/shard-0/history-1.blob")));

      assertThat(api.ask("GET", "/healthz?leads=true", "").json())
          .isEqualTo(json("{status: 'ok', shards: 1, leads: [0]}"));
      parked.forEach(
          (id, text) -> {
            api.post("/workflows/" + id + "/approve", json("{step: 'b'}")).is(200);
            JsonNode end = new Workflow(api, id).ends("completed");
            assertThat(end.at("/input/text").asText()).isEqualTo(text);
            assertThat(end.path("steps")).hasSize(2);
          });
    }
  }

  private void park(Api api) {
    String id = "parked-" + parked.size();
    String text = text(parked.size() % 2 == 0 ? 40_000 : 2000);
    parked.put(id, text);
    submit(api, id, "parks", text);
    new Workflow(api, id).commits(1);
  }

  private static void submit(Api api, String id, String runbook, String text) {
    String body = "{runbook: '%s', input: {text: '%s'}}".formatted(runbook, text);
    assertThat(api.put("/workflows/" + id, json(body)).status()).isIn(200, 201);
  }

  private String text(int length) {
    byte[] noise = new byte[length / 2];
    random.nextBytes(noise);
    return HexFormat.of().formatHex(noise);
  }
}
