package dev.forkline.coordinator;

import static dev.forkline.coordinator.TestCluster.key;
import static dev.forkline.coordinator.TestCluster.submission;
import static dev.forkline.coordinator.TestCluster.untilNot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.coordinator.backup.BackupFile;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.growth.Growth.GrowthStage;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Summary;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class GrowthTest {
  @TempDir Path directory;

  @Test
  void idsKeysApprovalsAndOpenWritesKeepTheirPromisesThroughTwoGrowths() throws IOException {
    try (var cluster = TestCluster.start(directory, 3, 2)) {
      // One key alone may stay in its shard.
      cluster.defineRunbook(
          "page-by-number",
          """
          {"id": "page", "tool": "page",
           "idempotency_key": "${{ workflow.id.split('-')[1] }}", "idempotency_window": "1h"}""",
          Map.of("page", ToolEffect.WRITE));
      runMany(cluster, "first-", "page-by-number").forEach(id -> assertPagedOnce(cluster, id));
      List<String> ended = runMany(cluster, "ended", "page");
      List<String> parked = runMany(cluster, "parked", "ask-first");
      List<Summary> listed = list(cluster);
      CompletableFuture<Integer> pager = cluster.tools.stallPages();
      List<String> paging = names("paging");
      paging.forEach(id -> cluster.ask(submission(id, "page")));
      TestCluster.await(
          "the pages",
          () -> paging.stream().filter(id -> cluster.tools.pages(id) == 0).findAny().orElse(null));

      grow(cluster, 4);
      pager.complete(200);
      paging.forEach(id -> assertPagedOnce(cluster, id));
      assertThat(list(cluster)).containsAll(listed).hasSize(listed.size() + paging.size());

      var traffic = new Traffic(cluster, cluster.any());
      grow(cluster, 12);
      traffic.finish();
      for (String id : ended) {
        assertThat(cluster.ask(submission(id, "page")).created()).isFalse();
        assertPagedOnce(cluster, id);
      }
      for (String id : parked) {
        cluster.ask(new Request.Decide(key(id), "ok", true, "", "test"));
        assertPagedOnce(cluster, id);
      }
      assertThat(runMany(cluster, "sharing-", "page-by-number"))
          .allMatch(id -> cluster.tools.pages(id) == 0);
    }
  }

  @Test
  void aLeaderRefusesAQuestionToAllShardsByTheOldCount() throws IOException {
    try (var cluster = TestCluster.start(directory, 1, 1)) {
      grow(cluster, 2);
      list(cluster);
      assertThatThrownBy(cluster.any().parts.shards.proveLead(0, 1)::join)
          .hasMessageContaining("changed");
      assertThatThrownBy(cluster.any().parts.shards.confirm(0, null)::join)
          .hasMessageContaining("changed");
      assertThat(order(cluster, 3)).asString().contains("only be multiplied");
    }
  }

  @Test
  @Tag("long")
  void aCancelledGrowthChangesNothingAndTheNextSurvivesAWipeAndARestart() throws IOException {
    try (var cluster = TestCluster.start(directory, 3, 1)) {
      runMany(cluster, "parked", "ask-first");
      List<Summary> listed = list(cluster);
      order(cluster, 4);
      assertThat(order(cluster, 2)).asString().contains("is growing to 4");
      cluster.any().cancelGrowth().join();
      assertThat(cluster.any().status().join().shards()).hasSize(1);
      assertThat(list(cluster)).isEqualTo(listed);

      order(cluster, 3);
      cluster.stop("c1");
      cluster.wipe("c1");
      cluster.start("c1");
      awaitGrown(cluster);
      cluster.awaitReady();
      List.of("c0", "c1", "c2").forEach(cluster::stop);
      cluster.startAll();
      assertThat(cluster.any().status().join().shards()).hasSize(3);
      assertThat(list(cluster)).isEqualTo(listed);
    }
  }

  @Test
  @Tag("long")
  void aBackupOfAGrownClusterIsRestoredAndGrowsAgain() throws IOException {
    Path file = directory.resolve("backup.zip");
    try (var old = TestCluster.start(directory.resolve("old"), 1, 1);
        var restored = new TestCluster(directory.resolve("new"), 1)) {
      runMany(old, "ended", "page");
      grow(old, 3);
      try (OutputStream out = Files.newOutputStream(file)) {
        old.any().backup(out);
      }
      Coordinator.restore(
          restored.configs().getFirst(), restored.contacts(), new BackupFile(file), 0);
      restored.startAll();
      assertThat(list(restored)).isEqualTo(list(old));
      grow(restored, 6);
      assertThat(list(restored)).isEqualTo(list(old));
      restored.change(new Change.ReleaseWrites(Level.CLUSTER));
      assertThat(runMany(restored, "later", "page")).allMatch(id -> old.tools.pages(id) == 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Tag("long")
  void afterACancelInFoundingACoordinatorCanLeaveAndTheClusterGrow(boolean returns)
      throws IOException {
    try (var cluster = TestCluster.start(directory, 4, 1)) {
      cancelWhileFoundingWaitsFor(cluster, "c2");
      if (returns) {
        cluster.start("c2");
      }

      RunningCoordinator asked = cluster.node("c0");
      assertThat(asked.removeCoordinator("c2", UUID.randomUUID().toString()).join())
          .isInstanceOf(Verdict.Accepted.class);

      TestCluster.await("c2 to leave", () -> topologyOf(asked).coordinators().get("c2"));
      assertThat(asked.grow(4, UUID.randomUUID().toString()).join())
          .isInstanceOf(Verdict.Accepted.class);
      awaitGrown(cluster);
    }
  }

  @Test
  @Tag("long")
  void aGroupThatLosesItsMajorityInFoundingIsFoundedAnew() throws IOException {
    try (var cluster = TestCluster.start(directory, 5, 1)) {
      Topology first = topologyOf(cluster.any());
      RunningCoordinator asked = cluster.node(first.group(0).members().getFirst());
      List<String> lost =
          first.staying().stream().filter(id -> !first.group(0).isHeldBy(id)).toList();
      lost.forEach(id -> cluster.node(id).parts.host.close());
      assertThat(asked.grow(4, UUID.randomUUID().toString()).join())
          .isInstanceOf(Verdict.Accepted.class);
      assertThat(topologyOf(asked).group(1).members()).containsAll(lost);

      for (String id : lost) {
        cluster.stop(id);
        assertThat(asked.removeCoordinator(id, UUID.randomUUID().toString()).join())
            .isInstanceOf(Verdict.Accepted.class);
      }

      awaitGrown(cluster);
      lost.forEach(
          id ->
              TestCluster.await(id + " to leave", () -> topologyOf(asked).coordinators().get(id)));
    }
  }

  @Test
  @Tag("long")
  void anUnusedShardThatLosesItsMajorityIsFoundedAnew() throws IOException {
    try (var cluster = TestCluster.start(directory, 5, 1)) {
      Topology first = topologyOf(cluster.any());
      RunningCoordinator asked = cluster.node(first.group(0).members().getFirst());
      List<String> lost =
          first.staying().stream().filter(id -> !first.group(0).isHeldBy(id)).toList();
      cancelWhileFoundingWaitsFor(cluster, lost.getFirst());
      cluster.start(lost.getFirst());
      TestCluster.await("the founding", () -> topologyOf(asked).isFounded(3) ? null : "not yet");
      assertThat(topologyOf(asked).isInUse(1)).isFalse();
      assertThat(topologyOf(asked).group(1).members()).containsAll(lost);

      lost.forEach(cluster::stop);
      for (String id : lost) {
        assertThat(asked.removeCoordinator(id, UUID.randomUUID().toString()).join())
            .isInstanceOf(Verdict.Accepted.class);
      }

      lost.forEach(
          id ->
              TestCluster.await(id + " to leave", () -> topologyOf(asked).coordinators().get(id)));
      grow(cluster, 4);
    }
  }

  private static Topology topologyOf(RunningCoordinator node) {
    return node.parts.metadata.requireTopology();
  }

  /** That coordinator is stopped. It is given replicas, and never founds them. */
  private static void cancelWhileFoundingWaitsFor(TestCluster cluster, String id) {
    RunningCoordinator asked = cluster.node("c0");
    cluster.node(id).parts.host.close();
    assertThat(asked.grow(4, UUID.randomUUID().toString()).join())
        .isInstanceOf(Verdict.Accepted.class);
    asked.cancelGrowth().join();
    assertThat(topologyOf(asked).isFounded(1)).isFalse();
    cluster.stop(id);
  }

  private static Verdict order(TestCluster cluster, int shards) {
    return cluster.any().grow(shards, UUID.randomUUID().toString()).join();
  }

  private static void grow(TestCluster cluster, int shards) {
    assertThat(order(cluster, shards)).isInstanceOf(Verdict.Accepted.class);
    awaitGrown(cluster);
  }

  private static void awaitGrown(TestCluster cluster) {
    TestCluster.await(
        "the growth",
        () -> {
          var growth = cluster.node("c0").growth().join().orElseThrow();
          return growth.stage() == GrowthStage.DONE ? null : growth;
        });
  }

  private static List<Summary> list(TestCluster cluster) {
    return cluster.any().list(Query.newest("default", 100)).join();
  }

  private static List<String> names(String prefix) {
    return IntStream.range(0, 12).mapToObj(i -> prefix + i).toList();
  }

  private static List<String> runMany(TestCluster cluster, String prefix, String runbook) {
    names(prefix).forEach(id -> run(cluster, id, runbook));
    return names(prefix);
  }

  private static void run(TestCluster cluster, String id, String runbook) {
    cluster.ask(submission(id, runbook));
    cluster.ask(untilNot(Status.RUNNING, id));
  }

  private static void assertPagedOnce(TestCluster cluster, String id) {
    Reply.Found end = cluster.ask(untilNot(Status.RUNNING, id));
    assertThat(end.progress().status()).as("%s", end).isEqualTo(Status.COMPLETED);
    assertThat(cluster.tools.pages(id)).as(id).isOne();
  }
}
