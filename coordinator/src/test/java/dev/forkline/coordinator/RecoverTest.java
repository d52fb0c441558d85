package dev.forkline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.placement.Topology;
import dev.forkline.replication.GroupStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
@Timeout(180)
class RecoverTest {
  @Test
  void theOperatorsWordBringsInAnEmptyNodeBesideOneDisk(@TempDir Path directory)
      throws IOException {
    try (var cluster = TestCluster.start(directory, 3, 1)) {
      List.of("c2", "c1", "c0").forEach(cluster::stop);
      cluster.wipe("c1");
      RunningCoordinator survivor = cluster.start("c0");
      RunningCoordinator empty = cluster.start("c1");
      TestCluster.await(
          "their link",
          () ->
              (survivor.peers().live().size() == 2 && empty.peers().live().size() == 2)
                  ? null
                  : "none");
      TestCluster.await(
          "the replicas to wait",
          () ->
              survivor.parts.host.logs().stream()
                      .allMatch(log -> log.status().role() == GroupStatus.Role.RECOVERING)
                  ? null
                  : "not all");

      assertThat(survivor.parts.recovery.resume(false).join())
          .containsOnlyKeys(0, Topology.METADATA)
          .allSatisfy((_, outcome) -> assertThat(outcome).isEqualTo("resumed"));

      cluster.awaitReady();
    }
  }
}
