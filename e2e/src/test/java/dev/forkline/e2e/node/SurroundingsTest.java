package dev.forkline.e2e.node;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Patience;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code forkline node} in the surroundings that container platforms give it. */
@Tag("long")
class SurroundingsTest {
  private LocalCluster cluster;
  private Node coordinator;

  @BeforeEach
  void found(@TempDir Path directory) {
    cluster = new LocalCluster(directory, 1, 1);
    cluster.up();
    coordinator = cluster.coordinators().getFirst();
    coordinator.kill();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void itNeedsNoTemporaryDirectoryAndRunsNothingFromItsData() throws IOException {
    Process node =
        coordinator.launch(
            Map.of("TMPDIR", "/proc", "JAVA_TOOL_OPTIONS", "-Djava.io.tmpdir=/proc"));

    runAWorkflow();
    assertThat(Files.readAllLines(Path.of("/proc/" + node.pid() + "/maps")))
        .filteredOn(mapping -> mapping.contains(" r-xp "))
        .anyMatch(mapping -> mapping.contains("rocksdb"))
        .noneMatch(mapping -> mapping.contains(coordinator.data().toString()));
  }

  @Test
  void itExportsOverGrpcWhateverElseThePlatformAsksOfOpenTelemetry() throws IOException {
    try (var collector = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      collector.setSoTimeout((int) Patience.LIMIT.toMillis());
      coordinator.launch(
          Map.of(
              "OTEL_EXPORTER_OTLP_ENDPOINT", "http://127.0.0.1:" + collector.getLocalPort(),
              "OTEL_EXPORTER_OTLP_PROTOCOL", "grpc",
              "OTEL_PROPAGATORS", "tracecontext,baggage,b3",
              "OTEL_METRICS_EXPORTER", "prometheus",
              "OTEL_LOGS_EXPORTER", "console"));

      runAWorkflow();
      try (Socket export = collector.accept()) {
        assertThat(new String(export.getInputStream().readNBytes(14), US_ASCII))
            .isEqualTo("PRI * HTTP/2.0");
      }
    }
  }

  @Test
  void aTracingSettingThatItLacksCostsOnlyTheSpans() {
    coordinator.launch(
        Map.of(
            "OTEL_EXPORTER_OTLP_ENDPOINT",
            "http://127.0.0.1:" + (cluster.port() + 19),
            "OTEL_TRACES_SAMPLER",
            "jaeger_remote"));

    runAWorkflow();
    assertThat(coordinator.log()).content().contains("No spans are exported", "jaeger_remote");
  }

  @Test
  void aWorkersHeapFollowsTheMemoryThatItIsGiven() {
    Node worker = cluster.workers().getFirst();
    worker.kill();

    Process node = worker.launch(Map.of("FORKLINE_JAVA_OPTS", "-XX:MaxRAM=512m"));

    await("the worker dials").until(() -> Files.readString(worker.log()).contains("Dialling"));
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    assertThat(Command.run(jcmd, node.pid(), "VM.flags").exits(0))
        .contains("-XX:MaxHeapSize=" + (256 << 20));
  }

  private void runAWorkflow() {
    cluster.awaitReady();
    cluster.api().put("/runbooks/nap", json("{steps: [{id: 'a', wait: '1ms'}]}")).isCreated();
    var workflow = new Workflow(cluster.api(), "one");
    cluster.api().put(workflow.path(), json("{runbook: 'nap'}")).isCreated();
    workflow.ends("completed");
  }
}
