package dev.forkline.replication;

import static dev.forkline.replication.Cluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Fills a real file system: {@code -DsmallDisk=DIR} names an empty one of about 64 MB. */
@EnabledIfSystemProperty(named = "smallDisk", matches = ".+")
class FullDiskTest {

  @Test
  void aFullDiskStopsAcknowledgementsUntilThereIsRoom() throws Exception {
    Path disk = Files.createTempDirectory(Path.of(System.getProperty("smallDisk")), "test");
    try (var cluster = new Cluster(disk)) {
      cluster.found("a", "b", "c");
      cluster.commit("before");
      Path ballast = disk.resolve("ballast");
      assertThatThrownBy(() -> fill(ballast)).hasMessageContaining("No space");

      assertThat(succeeds(cluster.append(cluster.ledger("a"), "x".repeat(4 << 20)))).isFalse();
      cluster.awaitWaiting("a", "room on the disk");
      cluster.awaitWaiting("b", "room on the disk");

      Files.delete(ballast);
      cluster.assertNothingLost("a", "b", "c");
    }
  }

  private static void fill(Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      for (int megabytes = 0; megabytes < 256; megabytes++) {
        out.write(new byte[1 << 20]);
      }
    }
  }
}
