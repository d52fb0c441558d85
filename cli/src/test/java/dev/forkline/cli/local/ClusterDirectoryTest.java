package dev.forkline.cli.local;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
  @Test
  void aClusterThatHasLostItsFirstConfigGrowsOntoFreePorts(@TempDir Path root) throws Exception {
    Path configs = Files.createDirectory(root.resolve("config"));
    Files.writeString(configs.resolve("token"), "secret");
    Files.writeString(
        configs.resolve("c1.yaml"),
        "id: c1\nrole: coordinator\ndata: ../c1\napi: 7403\nlisten: 7404\ntoken_file: token\n");
    var shape = new LocalClusterOptions();
    shape.coordinators = 3;

    try (var directory = new ClusterDirectory(root)) {
      directory.grow(shape);

      assertThat(directory.nodes())
          .map(node -> requireNonNull(node.coordinator()).api().port())
          .containsExactly(7400, 7403, 7406);
    }
  }
}
