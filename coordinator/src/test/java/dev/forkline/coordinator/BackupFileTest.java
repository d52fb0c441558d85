package dev.forkline.coordinator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.coordinator.backup.Backup;
import dev.forkline.coordinator.backup.BackupFile;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.ToolEffect;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What can befall a backup on its way to a file, and in it. */
@Timeout(180)
class BackupFileTest {
  private static final int MIB = 1 << 20;

  @TempDir Path directory;

  /** The zip's checksums cover no name. */
  @Test
  void aFlippedBitInTheNameOfAnEntryIsRefused() throws IOException {
    var out = new ByteArrayOutputStream();
    try (var old = TestCluster.start(directory.resolve("old"), 1, 2)) {
      old.any().backup(out);
    }
    String bytes = out.toString(ISO_8859_1);

    try (var restored = new TestCluster(directory.resolve("new"), 1)) {
      for (String name : List.of("shard-0/CURRENT", "shard-1/FORKLINE", "volumes")) {
        for (int i = 0; i < name.length(); i++) {
          for (int bit : List.of(0x01, 0x80)) {
            byte[] flipped = out.toByteArray();
            flipped[bytes.indexOf(name) + i] ^= (byte) bit;
            assertThatThrownBy(() -> restore(flipped, restored), "%s at %d", name, i)
                .isInstanceOf(IOException.class)
                .hasMessageContaining("damaged or incomplete");
          }
        }
      }
      restore(out.toByteArray(), restored);
    }
  }

  private void restore(byte[] backup, TestCluster into) throws IOException {
    Path file = Files.write(directory.resolve("backup.zip"), backup);
    Coordinator.restore(into.configs().getFirst(), into.contacts(), new BackupFile(file), 0);
  }

  /** Leaders drop the checkpoints of a backup that they have not heard of for ten minutes. */
  @Test
  void leadersHearOfItWhileOneLargeEntryIsSent() throws IOException {
    var out = new ByteArrayOutputStream();
    var toldAt = new ArrayList<>(List.of(0));
    try (var cluster = TestCluster.start(directory, 1, 1)) {
      for (int i = 0; i < 3; i++) {
        var tool = new Change.PutTool("default", "t" + i, noise(i), ToolEffect.READ, List.of());
        assertThat(cluster.change(tool)).isInstanceOf(Verdict.Accepted.class);
      }
      CoordinatorWiring node = cluster.any().parts;
      Peers peers = beforeEachMessage(node.mesh, () -> toldAt.add(out.size()));

      Backup.write(peers, node.metadata, "token", node.clock, out);
    }

    assertThat(out.size()).isGreaterThan(3 * MIB);
    assertThat(IntStream.range(1, toldAt.size()).map(i -> toldAt.get(i) - toldAt.get(i - 1)))
        .allMatch(bytes -> bytes < 2 * MIB);
  }

  private static Json noise(int seed) {
    byte[] bytes = new byte[MIB];
    new Random(seed).nextBytes(bytes);
    return Json.parse('"' + Base64.getEncoder().encodeToString(bytes) + '"');
  }

  private static Peers beforeEachMessage(Peers peers, Runnable action) {
    return (Peers)
        Proxy.newProxyInstance(
            Peers.class.getClassLoader(),
            new Class<?>[] {Peers.class},
            (_, method, arguments) -> {
              if (method.getName().equals("send")) {
                action.run();
              }
              return method.invoke(peers, arguments);
            });
  }
}
