package dev.forkline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.status.ClusterStatus;
import dev.forkline.coordinator.status.GrowthAdvice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator's id starts with its region. */
@Tag("long")
@Timeout(300)
class RegionLossTest {
  @Test
  void aClusterGoesToFiveReplicasOutlastsARegionAndTakesItBack(@TempDir Path directory)
      throws IOException {
    var nodes = new TestCluster(directory, 0, 3_000);
    for (String id : List.of("a0", "a1", "b0", "b1", "b2", "w0")) {
      nodes.with(id, id.substring(0, 1), id.startsWith("w"));
    }
    try (var cluster = TestCluster.start(nodes, 3)) {
      RunningCoordinator door = cluster.node("b0");
      var traffic = new Traffic(cluster, door);
      assertThat(door.place(List.of("a"), 5, "first").join()).isInstanceOf(Verdict.Accepted.class);
      awaitAll(
          door,
          group ->
              isLedIn("a", group) && replicasIn("a", group) == 2 && group.replicas().size() == 5);
      awaitSurvival(door, "a", "b", "w");
      assertThat(GrowthAdvice.on(door.status().join())).as("only two are to lead").isNull();

      cluster.stop("a0");
      cluster.stop("a1");
      awaitAll(door, group -> isLedIn("b", group) && replicasIn("b", group) == 3);
      awaitSurvival(door, "a", "w");
      cluster.stop("b1");
      cluster.wipe("b1");
      traffic.awaitMore();
      cluster.start("b1");
      cluster.awaitReady();

      cluster.start("a0");
      cluster.start("a1");
      awaitAll(door, group -> isLedIn("a", group) && replicasIn("a", group) == 2);
      awaitSurvival(door, "a", "b", "w");
      traffic.finish();
    }
  }

  @Test
  void aWitnessHandsOverWhatItIsGiven(@TempDir Path directory) throws IOException {
    var nodes =
        new TestCluster(directory, 0)
            .with("a0", "a", false)
            .with("b0", "b", false)
            .with("w0", "w", true);
    try (var cluster = TestCluster.start(nodes, 1)) {
      RunningCoordinator door = cluster.node("b0");
      cluster.stop("a0");
      for (int group : List.of(0, Topology.METADATA)) {
        awaitAll(door, it -> isLedIn("b", it));
        var log = Objects.requireNonNull(door.parts.host.log(group));
        long term = log.status().term();

        TestCluster.await(
            "the witness to win",
            () -> log.transferLeadership("w0").handle((_, failure) -> failure).join());

        awaitAll(door, it -> isLedIn("b", it) && (it.group() != group || it.term() >= term + 2));
      }
    }
  }

  private static boolean isLedIn(String region, ClusterStatus.Group group) {
    return String.valueOf(group.leader()).startsWith(region);
  }

  private static long replicasIn(String region, ClusterStatus.Group group) {
    return group.replicas().stream().filter(id -> id.startsWith(region)).count();
  }

  private static void awaitAll(RunningCoordinator door, Predicate<ClusterStatus.Group> holds) {
    TestCluster.await(
        "every group to be in place",
        () -> {
          ClusterStatus status = door.status().join();
          return Stream.concat(Stream.ofNullable(status.metadata()), status.shards().stream())
              .filter(group -> group.moving() || !holds.test(group))
              .findAny()
              .orElse(null);
        });
  }

  private static void awaitSurvival(RunningCoordinator door, String... regions) {
    TestCluster.await(
        "the cluster to survive the loss of " + List.of(regions),
        () -> {
          var survival = door.status().join().survival();
          return survival.regionsThatMayBeLost().equals(List.of(regions)) ? null : survival;
        });
  }
}
