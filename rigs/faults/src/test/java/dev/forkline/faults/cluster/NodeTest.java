package dev.forkline.faults.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.faults.record.Json;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTest {
  @Test
  void aPausedProcessStillRunsAndAKilledOneIsGone(@TempDir Path logs) {
    var description = Json.object().put("id", "w0");
    description.putArray("command").add("sleep").add("60");
    var node = new Node(description, logs, OptionalLong.empty());
    node.start();
    node.pause();
    assertThat(node.isRunning()).isTrue();
    node.kill();
    assertThat(node.isRunning()).isFalse();
  }
}
