package dev.forkline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.status.ClusterStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
@Timeout(300)
class RepairTest {
  @Test
  void twoOfFiveDieInTurnWithNobodyToHelpAndOneReturnsWithItsOldDisk(@TempDir Path directory)
      throws IOException {
    try (var cluster = TestCluster.start(new TestCluster(directory, 5, 3_000), 5)) {
      RunningCoordinator door = cluster.node("c0");
      assertThat(door.parts.metadata.requireTopology().group(Topology.METADATA).members())
          .hasSize(5);
      var traffic = new Traffic(cluster, door);

      for (String dead : List.of("c3", "c4")) {
        cluster.stop(dead);
        awaitReplicas(door, dead, false);
        traffic.awaitMore();
      }
      cluster.start("c3");
      awaitReplicas(door, "c3", true);
      cluster.awaitReady();

      traffic.finish();
    }
  }

  private static void awaitReplicas(RunningCoordinator door, String id, boolean some) {
    TestCluster.await(
        id + (some ? " to hold replicas" : " to be replaced"),
        () -> {
          List<ClusterStatus.Group> shards = door.status().join().shards();
          boolean holds = shards.stream().anyMatch(shard -> shard.replicas().contains(id));
          return holds == some && shards.stream().noneMatch(ClusterStatus.Group::moving)
              ? null
              : shards;
        });
  }
}
