package dev.forkline.coordinator;

import static dev.forkline.coordinator.TestCluster.key;
import static dev.forkline.coordinator.TestCluster.untilNot;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
@Timeout(180)
class RottenStoreTest {
  @TempDir Path directory;

  @Test
  void aBackupRefusesALeadersRottenFileAndThatReplicaFetchesASoundOne() throws IOException {
    try (var cluster = TestCluster.start(directory, 3, 1)) {
      var noise = new byte[2_000];
      new Random(1).nextBytes(noise);
      Json input = Json.parse("{\"name\":\"%s\"}".formatted(HexFormat.of().formatHex(noise)));
      cluster.ask(new Request.Submit(key("one"), "page", input, Mode.SERIAL, false, "test", null));
      cluster.ask(untilNot(Status.RUNNING, "one"));
      RunningCoordinator door = cluster.node("c0");
      TestCluster.await("balance", () -> door.status().join().balanced() ? null : "moves");
      door.backup(OutputStream.nullOutputStream()); // It has the leader write its files.
      Path leader = directory.resolve(requireNonNull(door.parts.mesh.leader(0)));
      rot(leader.resolve("stores/shard-0"));

      assertThatThrownBy(() -> door.backup(OutputStream.nullOutputStream()))
          .hasMessageContaining("damaged");

      Path setAside = leader.resolve("replication/group-0/damaged");
      TestCluster.await("the replica to give up", () -> Files.exists(setAside) ? null : setAside);
      cluster.awaitReady();
      assertThat(cluster.ask(Request.Get.now(key("one"))).submission().input()).isEqualTo(input);
      door.backup(OutputStream.nullOutputStream());
    }
  }

  private static void rot(Path store) throws IOException {
    try (var blobs = Files.newDirectoryStream(store, "*.blob")) {
      for (Path blob : blobs) {
        try (var file = new RandomAccessFile(blob.toFile(), "rw")) {
          file.seek(200);
          int sound = file.read();
          file.seek(200);
          file.write(sound ^ 1);
        }
      }
    }
  }
}
