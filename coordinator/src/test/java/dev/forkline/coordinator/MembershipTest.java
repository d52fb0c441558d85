package dev.forkline.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.FileTrees;
import dev.forkline.coordinator.status.ClusterStatus;
import dev.forkline.coordinator.status.NodeStatus;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.store.listing.Query;
import dev.forkline.transport.config.NodeConfig;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators come and go under load, and no request fails. */
@Tag("long")
@Timeout(300)
class MembershipTest {
  @TempDir Path directory;

  @Test
  void aRollingRestartFailsNoRequest() throws IOException {
    try (var cluster = TestCluster.start(directory, 3, 6)) {
      for (String id : List.of("c0", "c1", "c2")) {
        var traffic = new Traffic(cluster, cluster.node(id.equals("c0") ? "c1" : "c0"));
        cluster.stop(id);
        cluster.start(id);
        cluster.awaitReady();
        traffic.finish();
      }
      awaitBalance(cluster, 3);
    }
  }

  @Test
  void busyShardsReturnToARestartedCoordinator() throws IOException {
    try (var cluster = TestCluster.start(directory, 3, 3)) {
      for (int i = 0; i < 120; i++) {
        cluster.ask(TestCluster.submission("waiting-" + i, "ask-first"));
      }
      cluster.stop("c0");
      RunningCoordinator restarted = cluster.start("c0");
      awaitBalance(cluster, 3);

      TestCluster.await(
          "c0 to lead a busy shard",
          () ->
              restarted.nodeStatus().replicas().stream()
                      .anyMatch(shard -> shard.work() != null && shard.work().workflows() >= 20)
                  ? null
                  : restarted.nodeStatus());
      cluster.awaitReady();
    }
  }

  private static boolean hasLeft(RunningCoordinator asked, String id) {
    var status = asked.status().join();
    return status.removed().contains(id)
        && status.coordinators().stream().noneMatch(node -> node.contact().id().equals(id));
  }

  @Test
  void oneCoordinatorGrowsToSixAndLosesItsFounder() throws IOException {
    try (var cluster = TestCluster.start(directory, 1, 6)) {
      RunningCoordinator door = cluster.start("c1");
      introduce(cluster, "c1");
      cluster.awaitReady();
      var traffic = new Traffic(cluster, door);
      for (int i = 2; i < 6; i++) {
        cluster.start("c" + i);
      }
      awaitBalance(cluster, 6);

      assertThat(door.removeCoordinator("c0", "removal").join())
          .isInstanceOf(Verdict.Accepted.class);
      RunningCoordinator founder = cluster.node("c0");
      TestCluster.await(
          "c0 to empty", () -> founder.nodeStatus().replicas().stream().findAny().orElse(null));
      assertThat(founder.whyNotReady()).contains("removed");
      TestCluster.await("c0 to say that it has left", () -> hasLeft(founder, "c0") ? null : "no");
      cluster.stop("c0");
      awaitBalance(cluster, 5);

      assertAllKept(cluster, traffic.finish());
      TestCluster.await("c1 to say so too", () -> hasLeft(door, "c0") ? null : "no");
      List.of("c2", "c3", "c4", "c5").forEach(cluster::stop);
      TestCluster.await(
          "c1, which could miss its return, to stop", () -> hasLeft(door, "c0") ? "yes" : null);
    }
  }

  @Test
  void aReplicaThatMovesAwayLogsNoError() throws IOException {
    PrintStream standard = System.err;
    var log = new ByteArrayOutputStream();
    try (var cluster = TestCluster.start(directory, 3, 4)) {
      System.setErr(new PrintStream(log, true, UTF_8));
      cluster.start("c3");
      awaitBalance(cluster, 4);
      TestCluster.await(
          "a replica to leave",
          () -> log.toString(UTF_8).contains("has left this node") ? null : "none");
    } finally {
      System.setErr(standard);
    }
    assertThat(log.toString(UTF_8)).contains("was closed here").doesNotContain("ClosedException");
  }

  @Test
  void aDeadCoordinatorIsReplacedByANewOne() throws IOException {
    try (var cluster = TestCluster.start(directory, 3, 6)) {
      RunningCoordinator door = cluster.node("c1");
      var traffic = new Traffic(cluster, door);
      cluster.stop("c0");
      assertThat(door.removeCoordinator("c0", "removal").join())
          .isInstanceOfSatisfying(
              Verdict.Refused.class,
              no -> assertThat(no.message()).contains("Start another first"));

      cluster.start("c3");
      cluster.awaitReady();
      assertThat(door.removeCoordinator("c0", "removal").join())
          .isInstanceOf(Verdict.Accepted.class);
      awaitBalance(cluster, 3);
      cluster.stop("c2");

      assertAllKept(cluster, traffic.finish());
    }
  }

  @Test
  void afterAFullStopAnOperatorCanGoOnWithoutOneNode() throws IOException {
    try (var cluster = TestCluster.start(directory, 3, 3)) {
      List<String> before = new Traffic(cluster, cluster.node("c0")).finish();
      List.of("c2", "c1", "c0").forEach(cluster::stop);
      RunningCoordinator door = cluster.start("c0");
      cluster.start("c1");
      TestCluster.await("both to meet", () -> door.peers().live().size() == 2 ? null : "alone");
      assertThat(door.whyNotReady()).isNotNull();

      TestCluster.await(
          "the groups to resume",
          () -> {
            Map<Integer, String> outcomes = door.resumeRecovery(false).join();
            return door.whyNotReady() == null ? null : outcomes + " " + door.whyNotReady();
          });

      cluster.awaitReady();
      assertAllKept(cluster, before);
    }
  }

  @Test
  void afterAFullStopANodeWhoseFoundingIsDamagedComesBack() throws IOException {
    try (var cluster = TestCluster.start(directory, 3, 3)) {
      List<String> ids = new Traffic(cluster, cluster.node("c1")).finish();
      List.of("c0", "c1", "c2").forEach(cluster::stop);
      cluster.damageFounding("c0");

      cluster.startAll();

      assertAllKept(cluster, ids);
    }
  }

  @Test
  void aNewcomerNeedsToKnowOnlyOneCoordinator() throws IOException {
    try (var cluster = TestCluster.start(directory, 3, 4)) {
      boolean leads = "c0".equals(cluster.node("c0").peers().leader(Topology.METADATA));
      cluster.seed("c3", leads ? "c1" : "c0");

      cluster.start("c3");

      awaitBalance(cluster, 4);
    }
  }

  @Test
  void aFounderTakesNoFirstPeerThatItsConfigDoesNotName() throws IOException {
    try (var cluster = TestCluster.start(directory, 1, 3)) {
      RunningCoordinator newcomer = cluster.start("c1");

      awaitReason(newcomer, "its first peer must be under \"coordinators\"");
      new Traffic(cluster, cluster.node("c0")).finish();
      assertThat(cluster.node("c0").status().join().coordinators()).hasSize(1);
      assertThat(newcomer.nodeStatus().metadata()).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFounderRolledBackToWhenItWasAloneStartsNoSecondCluster(boolean damagedToo)
      throws IOException {
    try (var cluster = TestCluster.start(directory, 1, 3)) {
      cluster.stop("c0");
      copy(directory.resolve("c0"), directory.resolve("old"));
      List<String> later = growToThreeAndStop(cluster);
      cluster.wipe("c0");
      copy(directory.resolve("old"), directory.resolve("c0"));
      if (damagedToo) {
        cluster.damageFounding("c0");
      }

      assertFounderWaitsAndRefills(cluster, later);
    }
  }

  @Test
  void aShardThatWasStillAloneOnAFoundersOldDiskDoesNotStartAgain() throws IOException {
    try (var cluster = TestCluster.start(directory, 1, 3)) {
      cluster.stop("c0");
      Path shard = directory.resolve("c0/replication/group-2");
      copy(shard, directory.resolve("old"));
      List<String> later = growToThreeAndStop(cluster);
      FileTrees.delete(shard);
      copy(directory.resolve("old"), shard);

      assertFounderWaitsAndRefills(cluster, later);
    }
  }

  @Test
  void aClusterTakesNoWorkflowAndNoChangeUntilEveryGroupHasItsReplicas() throws IOException {
    try (var cluster = TestCluster.start(directory, 1, 3)) {
      cluster.start("c1");
      introduce(cluster, "c1");
      cluster.awaitReady();
      cluster.stop("c0");
      cluster.stop("c1");
      for (String id : List.of("c2", "c1", "c0")) {
        cluster.seed(id, "c0", "c1", "c2");
      }
      cluster.start("c1");
      RunningCoordinator founder = cluster.start("c0");
      awaitReason(founder, "still forming");
      TestCluster.await("a catalog", () -> founder.catalogIsCurrent() ? null : "none");

      assertThat(cluster.change(new Change.PutNamespace("early")))
          .isInstanceOfSatisfying(
              Verdict.Refused.class, no -> assertThat(no.message()).contains("still forming"));

      assertThat(
              founder
                  .ask(TestCluster.submission("early", "page"), TestCluster.PATIENCE_MILLIS)
                  .join())
          .isInstanceOfSatisfying(
              Reply.Refused.class, no -> assertThat(no.toString()).contains("still forming"));

      cluster.start("c2");
      cluster.awaitReady();
      cluster.ask(TestCluster.submission("early", "page"));
      assertThat(cluster.change(new Change.PutNamespace("early")))
          .isInstanceOf(Verdict.Accepted.class);
    }
  }

  @Test
  void aCoordinatorWithoutTheMetadataGroupReleasesNoWrite() throws IOException {
    try (var cluster = new TestCluster(directory, 2)) {
      var founding = new Founding("test", cluster.contacts(), 1, 1);
      for (NodeConfig config : cluster.configs()) {
        Coordinator.found(config, founding);
      }
      cluster.startAll();
      cluster.defineRunbooks();
      cluster.ask(TestCluster.submission("open", "ask-first"));
      cluster.ask(TestCluster.untilNot(Status.RUNNING, "open"));
      String keeper = founding.topology().group(Topology.METADATA).leader();
      RunningCoordinator leader = cluster.node(founding.topology().group(0).leader());
      assertThat(leader.id()).isNotEqualTo(keeper);

      cluster.stop(keeper);
      TestCluster.await("the lease to end", () -> leader.catalogIsCurrent() ? "current" : null);
      cluster.ask(new Request.Decide(TestCluster.key("open"), "ok", true, "", "test"));
      var aWhile =
          new Request.Get(TestCluster.key("open"), 0, 2_000, Status.RUNNING, Integer.MAX_VALUE);
      assertThat(cluster.ask(aWhile).progress().status()).isEqualTo(Status.RUNNING);
      assertThat(cluster.tools.pages("open")).isZero();

      cluster.start(keeper);
      cluster.awaitReady();
      cluster.ask(TestCluster.untilNot(Status.RUNNING, "open"));
      assertThat(cluster.tools.pages("open")).isOne();
    }
  }

  /** Restarts the founder with a config that names these others too. */
  private static void introduce(TestCluster cluster, String... others) throws IOException {
    cluster.stop("c0");
    cluster.seed("c0", Stream.concat(Stream.of("c0"), Stream.of(others)).toArray(String[]::new));
    cluster.start("c0");
  }

  /** Returns the workflows that ran on all three. */
  private static List<String> growToThreeAndStop(TestCluster cluster) throws IOException {
    cluster.start("c0");
    cluster.start("c1");
    cluster.start("c2");
    introduce(cluster, "c1", "c2");
    awaitBalance(cluster, 3);
    List<String> ids = new Traffic(cluster, cluster.node("c1")).finish();
    List.of("c0", "c1", "c2").forEach(cluster::stop);
    return ids;
  }

  private static void assertFounderWaitsAndRefills(TestCluster cluster, List<String> later)
      throws IOException {
    RunningCoordinator founder = cluster.start("c0");
    for (int look = 0; look < 40; look++) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(100));
      NodeStatus status = founder.nodeStatus();
      assertThat(status.metadataVersion()).isZero();
      assertThat(status.replicas()).noneMatch(replica -> replica.log().role() == Role.LEADER);
    }
    cluster.start("c1");
    cluster.start("c2");
    awaitBalance(cluster, 3);
    assertAllKept(cluster, later);
  }

  private static void awaitReason(RunningCoordinator node, String words) {
    TestCluster.await(
        node.id() + " to say " + words,
        () -> {
          String reason = String.valueOf(node.whyNotReady());
          return reason.contains(words) ? null : reason;
        });
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  private static void assertAllKept(TestCluster cluster, List<String> ids) {
    assertThat(cluster.any().list(Query.newest("default", 1_000_000)).join())
        .allMatch(row -> row.status() == Status.COMPLETED)
        .hasSameSizeAs(ids);
  }

  private static void awaitBalance(TestCluster cluster, int coordinators) {
    TestCluster.await(
        "balance over " + coordinators,
        () -> {
          ClusterStatus status = cluster.any().status().join();
          boolean settled =
              status.coordinators().size() == coordinators
                  && status.shards().stream()
                      .allMatch(
                          s -> !s.moving() && s.waitingFor() == null && s.replicas().size() == 3)
                  && isEven(status, (shard, id) -> shard.replicas().contains(id))
                  && isEven(status, (shard, id) -> id.equals(shard.leader()));
          return settled ? null : status.shards();
        });
    cluster.awaitReady();
  }

  private static boolean isEven(
      ClusterStatus status, BiPredicate<ClusterStatus.Group, String> has) {
    var counts =
        status.coordinators().stream()
            .mapToLong(
                n -> status.shards().stream().filter(s -> has.test(s, n.contact().id())).count())
            .summaryStatistics();
    return counts.getMax() - counts.getMin() <= 1;
  }
}
