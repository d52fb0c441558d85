package dev.forkline.coordinator;

import static dev.forkline.coordinator.TestCluster.key;
import static dev.forkline.coordinator.TestCluster.submission;
import static dev.forkline.coordinator.TestCluster.untilNot;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.placement.Placement;
import dev.forkline.coordinator.placement.PlacementPolicy;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.status.ClusterStatus;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A shard is on its way from three replicas to five, and has four, when the region with two of them
 * is lost. A coordinator's id starts with its region.
 */
@Tag("long")
@Timeout(300)
class RegionLossInAMoveTest {
  private static final List<String> ALL = List.of("a0", "a1", "b0", "b1", "w0");
  private static final long FAILOVERS_MILLIS = 3 * Coordinator.PATIENCE_MILLIS;

  @TempDir Path directory;
  @AutoClose private TestCluster cluster;
  private RunningCoordinator door;
  private List<String> lost = List.of();

  @BeforeEach
  void loseARegionInMidMove() throws IOException {
    cluster = new TestCluster(directory, 0);
    for (String id : ALL) {
      cluster.with(id, id.substring(0, 1), id.startsWith("w"));
    }
    TestCluster.start(cluster, 1);
    door = cluster.node("w0");
    Topology five = door.parts.metadata.requireTopology().with(new PlacementPolicy(List.of(), 5));
    List<String> four = Placement.next(five, ALL).group(0).members();
    // With a file in its replica's place, the fifth takes as long as a large shard would.
    String fifth = ALL.stream().filter(id -> !four.contains(id)).findAny().orElseThrow();
    Files.createFile(directory.resolve(fifth + "/replication/group-0"));
    door.place(null, 5, "five").join();
    TestCluster.await(
        "the shard to have four members, and the metadata five",
        () -> {
          ClusterStatus status = door.status().join();
          Topology topology = door.parts.metadata.requireTopology();
          return topology.group(0).copies() == 4 && topology.group(Topology.METADATA).copies() == 5
              ? null
              : status;
        });
    cluster.ask(submission("before", "page"));
    cluster.ask(untilNot(Status.RUNNING, "before"));

    String region = four.getLast().substring(0, 1);
    if (door.status().join().survival().regionsThatMayBeLost().contains(region)) {
      throw new IllegalStateException("The status gives no warning of region " + region);
    }
    lost = ALL.stream().filter(id -> id.startsWith(region)).toList();
    lost.forEach(cluster::stop);
  }

  @Test
  @KnownBug("even-members")
  void theShardGoesOn() {
    Object answer =
        door.ask(Request.Get.now(key("before")), FAILOVERS_MILLIS)
            .handle((reply, failure) -> failure == null ? reply : failure)
            .join();

    assertThat(answer).isInstanceOf(Reply.Found.class);
  }

  @Test
  void emptyNodesInTheirPlaceBringItBackWithNothingLost() throws IOException {
    for (String id : lost) {
      cluster.wipe(id);
      cluster.start(id);
    }

    Reply answer = door.ask(Request.Get.now(key("before")), TestCluster.PATIENCE_MILLIS).join();
    assertThat(TestCluster.found(answer).progress().status()).isEqualTo(Status.COMPLETED);
    assertThat(cluster.tools.pages("before")).isOne();
  }
}
