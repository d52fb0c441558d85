package dev.forkline.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ErasureTest extends ClusterStory {
  private static final List<String> NODES = List.of("a", "b", "c");

  @Test
  void aQuietGroupsLogIsClearedWhenAskedAndTheGroupStillRestarts() throws Exception {
    cluster.snapshotEvery = 100_000;
    cluster.found("a", "b", "c");
    cluster.commitMany("private", 3);
    cluster.assertNothingLost("a", "b", "c");

    for (String node : NODES) {
      cluster.ledger(node).log.erase();
      cluster.await(
          node + " to purge",
          () -> {
            cluster.commitMany("later", 1);
            return !hasLogged(node, "private");
          });
    }

    for (String node : NODES) {
      cluster.kill(node);
    }
    for (String node : NODES) {
      cluster.start(node);
    }
    cluster.commitMany("last", 1);
    cluster.assertNothingLost("a", "b", "c");
  }

  private boolean hasLogged(String node, String text) throws Exception {
    try {
      for (Path segment : cluster.files(node, "current/log_[^/]*")) {
        if (Files.readString(segment, ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException renamed) {
      return true;
    }
  }
}
