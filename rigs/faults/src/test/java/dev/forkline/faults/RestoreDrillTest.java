package dev.forkline.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.forkline.faults.clients.Api;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Probe;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.tools.ToolServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whose writes the drill allows, once it has sent on a workflow that shares another's key. */
class RestoreDrillTest {
  private static final String SHARERS_ROW =
      """
      {"id": "sharer", "in_doubt": {"step": "page", "attempt": 1, "shared_from": "holder"}}
      """;

  @TempDir Path directory;

  @Test
  void thoseOfBothAndOfNoOther() throws IOException {
    assertThat(blamedAfter(200)).singleElement().asString().contains("bystander");
  }

  @Test
  void notTheSharersIfItsWordWasRefused() throws IOException {
    assertThat(blamedAfter(409))
        .satisfiesExactly(
            probe -> assertThat(probe).asString().contains("sharer"),
            probe -> assertThat(probe).asString().contains("bystander"));
  }

  private List<Probe> blamedAfter(int status) throws IOException {
    HttpServer cluster = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    cluster.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    cluster.start();
    String url = "http://127.0.0.1:" + cluster.getAddress().getPort();
    try (var recorder = new Recorder(directory);
        var api = new Api(() -> List.of(url), "token", null)) {
      var drill = new RestoreDrill("default", recorder);
      drill.sendOn(api, Json.parse(SHARERS_ROW));
      for (String workflow : List.of("holder", "sharer", "bystander")) {
        drill.onRestoredWrite(new ToolServer.Arrival(workflow, "key", "{}"));
      }
    } finally {
      cluster.stop(0);
    }
    return Recorder.read(directory.resolve(Recorder.CLUSTER_FILE)).stream()
        .map(Probe.class::cast)
        .filter(probe -> probe.rule() == Rule.RESTORE_HOLDS_WRITES && !probe.held())
        .toList();
  }
}
