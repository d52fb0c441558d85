package dev.forkline.coordinator;

import static dev.forkline.coordinator.TestCluster.key;
import static dev.forkline.coordinator.TestCluster.submission;
import static dev.forkline.coordinator.TestCluster.untilNot;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.placement.Placement;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.FileTrees;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.replication.GroupStatus;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Summary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator is down for a growth, and is then the only survivor of some groups. */
@Tag("long")
@Timeout(300)
@SuppressWarnings("NullAway.Init") // Each test begins by starting a cluster of its own size.
class LostGrowthTest {
  @TempDir Path directory;
  @AutoClose private TestCluster cluster;

  @Test
  void theMetadataTakesItFromTheDiskOfACoordinatorThatSawIt() throws IOException {
    cluster = TestCluster.start(directory, 4, 4);
    Topology first = topologyOf(cluster.any());
    List<String> keepers = first.group(Topology.METADATA).members();
    String fourth =
        first.staying().stream().filter(id -> !keepers.contains(id)).findAny().orElseThrow();
    runMany();
    List<Summary> listed = list();
    stop(keepers.getFirst());
    grow(8);
    Topology grown = topologyOf(cluster.node(fourth));
    assertThat(IntStream.range(0, 4))
        .as("parents whose only survivor has missed the growth")
        .anyMatch(shard -> !grown.group(shard).isHeldBy(fourth));

    keepers.subList(1, 3).forEach(cluster::stop);
    cluster.stop(fourth);
    for (String id : keepers.subList(1, 3)) {
      cluster.wipe(id);
    }
    for (String id : first.staying()) {
      cluster.start(id);
    }
    consentFor(Topology.METADATA);

    assertThat(topologyOf(cluster.node(fourth)).shards()).isEqualTo(8);
    assertNothingIsLost(listed);
    grow(16);
    assertNothingIsLost(listed);
  }

  @Test
  void aParentThatMissedItFillsAChildThatMissedIt() throws IOException {
    cluster = TestCluster.start(directory, 4, 1);
    runMany();
    List<Summary> listed = list();
    Topology first = withASpareShard();
    String survivor =
        first.group(1).members().stream().filter(first.group(0)::isHeldBy).findAny().orElseThrow();
    stop(survivor);
    grow(2);

    List<String> others = first.staying().stream().filter(id -> !id.equals(survivor)).toList();
    others.forEach(cluster::stop);
    for (String id : others) {
      FileTrees.delete(directory.resolve(id + "/replication/group-0"));
      FileTrees.delete(directory.resolve(id + "/replication/group-1"));
      cluster.start(id);
    }
    cluster.start(survivor);
    consentFor(0);

    assertNothingIsLost(listed);
  }

  /** The founding waits for a coordinator whose replicas are closed, so the cancel is in time. */
  private Topology withASpareShard() throws IOException {
    Topology first = topologyOf(cluster.any());
    String slow = Placement.withGroupsFor(first, 2, first.staying()).group(1).members().getFirst();
    RunningCoordinator asked = cluster.node(slow.equals("c0") ? "c1" : "c0");
    cluster.node(slow).parts.host.close();
    asked.grow(2, UUID.randomUUID().toString()).join();
    asked.cancelGrowth().join();
    cluster.stop(slow);
    cluster.start(slow);
    awaitGrowth(growth -> growth.founded() == 2);
    cluster.awaitReady();
    return topologyOf(asked);
  }

  private void stop(String id) {
    cluster.stop(id);
    for (RunningCoordinator node : cluster.nodes()) {
      TestCluster.await("its absence", () -> node.peers().live().contains(id) ? id : null);
    }
  }

  private void grow(int shards) {
    assertThat(cluster.any().grow(shards, UUID.randomUUID().toString()).join())
        .isInstanceOf(Verdict.Accepted.class);
    awaitGrowth(growth -> growth.shards() == shards);
    list(); // Every shard serves by the new count.
  }

  private void awaitGrowth(Predicate<Growth> reached) {
    for (RunningCoordinator node : cluster.nodes()) {
      TestCluster.await(
          "the growth",
          () -> {
            Growth growth = node.parts.metadata.growth();
            return growth != null && reached.test(growth) ? null : String.valueOf(growth);
          });
    }
  }

  private void consentFor(int group) {
    TestCluster.await(
        "the group to ask",
        () ->
            cluster.nodes().stream()
                    .map(node -> node.parts.host.log(group))
                    .anyMatch(
                        log -> log != null && GroupStatus.CONSENT.equals(log.status().waitingFor()))
                ? null
                : "no replica does");
    assertThat(cluster.any().resumeRecovery(false).join().values()).containsOnly("resumed");
    cluster.awaitReady();
  }

  private void runMany() {
    for (int i = 0; i < 16; i++) {
      for (String runbook : List.of("page", "ask-first")) {
        cluster.ask(submission(runbook + i, runbook));
        cluster.ask(untilNot(Status.RUNNING, runbook + i));
      }
    }
  }

  private void assertNothingIsLost(List<Summary> before) {
    for (Summary workflow : before) {
      assertThat(cluster.ask(Request.Get.now(key(workflow.key().id()))).progress().status())
          .isEqualTo(workflow.status());
    }
    assertThat(list()).isEqualTo(before);
  }

  private List<Summary> list() {
    return cluster.any().list(Query.newest("default", 100)).join();
  }

  private static Topology topologyOf(RunningCoordinator node) {
    return node.parts.metadata.requireTopology();
  }
}
