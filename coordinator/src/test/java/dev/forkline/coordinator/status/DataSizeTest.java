package dev.forkline.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataSizeTest {
  @Test
  void eachFileCountsOnceHoweverManyLinksItHas(@TempDir Path root) throws IOException {
    Path table = Files.write(root.resolve("table"), new byte[1000]);
    Files.write(root.resolve("log"), new byte[24]);
    Files.createLink(Files.createDirectory(root.resolve("snapshot")).resolve("table"), table);

    assertThat(DataSize.of(root)).isEqualTo(1024);
  }
}
