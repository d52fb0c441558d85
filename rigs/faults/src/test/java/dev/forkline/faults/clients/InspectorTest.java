package dev.forkline.faults.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.faults.record.Probe;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.workload.Tool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InspectorTest {
  @Test
  void aGuessOrABugInALogIsFound(@TempDir Path directory) throws IOException {
    Path logs = Files.createDirectory(directory.resolve("logs"));
    Files.writeString(logs.resolve("c0.log"), "all is well\n");
    Files.writeString(logs.resolve("c1.log"), "no owner " + Tool.GUESSABLE + "culprit-1-0\n");
    Files.writeString(logs.resolve("c2.log"), "ERROR Shard 3 met a bug\n");
    Files.writeString(logs.resolve("c3.log"), "WARN Dropped a message about limits from c1\n");
    try (var recorder = new Recorder(directory);
        var api = new Api(List::of, "", null)) {
      new Inspector(api, recorder).scanLogs(logs);
    }
    var probes =
        Recorder.read(directory.resolve(Recorder.CLUSTER_FILE)).stream()
            .map(Probe.class::cast)
            .toList();
    assertThat(probes)
        .hasSize(12)
        .filteredOn(probe -> !probe.held())
        .satisfiesExactlyInAnyOrder(
            probe -> assertThat(probe).asString().contains("NO_GUESS_IN_LOGS", "c1.log"),
            probe -> assertThat(probe).asString().contains("NO_BUG_IN_LOGS", "c2.log"),
            probe -> assertThat(probe).asString().contains("NO_BUG_IN_LOGS", "c3.log"));
  }
}
