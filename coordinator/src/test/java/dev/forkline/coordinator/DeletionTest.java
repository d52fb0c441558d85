package dev.forkline.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DeletionTest {
  @Test
  void aTokenFromANodeWhoseClockIsAheadDeletesANamespace(@TempDir Path directory)
      throws IOException {
    try (var cluster = TestCluster.start(directory, 1, 1)) {
      RunningCoordinator node = cluster.any();
      cluster.change(new Change.PutNamespace("team"));
      var token = new Change.CreateToken("hash", "ops", null, Role.ADMIN);
      node.change(Command.of("root", node.now() + 60_000, token)).join();
      Token made = requireNonNull(node.catalog().state().tokenTable().named("ops"));

      assertThat(node.parts.deletion.delete("team", "ops", made, "deletion").join())
          .isInstanceOf(Verdict.Accepted.class);
    }
  }
}
