package dev.forkline.coordinator;

import static dev.forkline.coordinator.TestCluster.found;
import static dev.forkline.coordinator.TestCluster.key;
import static dev.forkline.coordinator.TestCluster.submission;
import static dev.forkline.coordinator.TestCluster.untilNot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.coordinator.catalog.Change;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.store.listing.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stories that share a cluster of four, so that each node lacks a replica of some group. */
@Timeout(120)
class ClusterTest {
  private static final int SHARDS = 4;
  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 4, SHARDS);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void everyNodeServesAndListsEveryShard() {
    cluster.defineRunbook(
        "listed", "{\"id\": \"look\", \"tool\": \"echo\"}", Map.of("echo", ToolEffect.READ));
    List<String> ids = IntStream.range(0, 16).mapToObj(i -> "listed-" + i).toList();
    assertThat(ids.stream().map(id -> key(id).shard(SHARDS)).distinct()).hasSize(SHARDS);
    ids.forEach(id -> cluster.ask(submission(id, "listed")));

    var query =
        new Query(
            "default", Set.of(Status.COMPLETED), "listed", false, 0, Long.MAX_VALUE, null, 100);
    for (RunningCoordinator node : cluster.nodes()) {
      for (String id : ids) {
        assertThat(found(node.ask(untilNot(Status.RUNNING, id)).join()).progress().status())
            .isEqualTo(Status.COMPLETED);
      }
      assertThat(node.list(query).join().stream().map(row -> row.key().id()))
          .containsExactlyInAnyOrderElementsOf(ids);
    }
  }

  @Test
  void aChangeIsOnEveryCurrentNodeWhenItIsAnswered() {
    for (int i = 0; i < 20; i++) {
      String namespace = "team" + i;
      cluster.change(new Change.PutNamespace(namespace));
      for (RunningCoordinator node : cluster.nodes()) {
        if (node.catalogIsCurrent()) {
          assertThat(node.catalog().state().namespaces()).containsKey(namespace);
        }
      }
    }
  }

  @Test
  void workflowsInAllShardsShareOneWrite() {
    List<String> ids = IntStream.range(0, 12).mapToObj(i -> "storm-" + i).toList();
    ids.parallelStream().forEach(id -> cluster.ask(submission(id, "page-once")));

    for (String id : ids) {
      assertThat(cluster.ask(untilNot(Status.RUNNING, id)).progress().status())
          .isEqualTo(Status.COMPLETED);
    }
    assertThat(ids.stream().mapToInt(cluster.tools::pages).sum()).isOne();
  }

  @Test
  void aParkedReadFollowsItsShardToANewLeader() throws IOException {
    cluster.ask(submission("parked", "ask-first"));
    cluster.ask(untilNot(Status.RUNNING, "parked"));
    int shard = key("parked").shard(SHARDS);
    TestCluster.await("a leader", () -> cluster.any().peers().leader(shard) == null ? shard : null);
    String leader = Objects.requireNonNullElse(cluster.any().peers().leader(shard), "c0");
    RunningCoordinator door = cluster.node(leader.equals("c0") ? "c1" : "c0");
    var parked = door.ask(untilNot(Status.WAITING, "parked"), TestCluster.PATIENCE_MILLIS);

    cluster.stop(leader);
    cluster.ask(Request.Get.now(key("parked")));
    assertThat(parked).isNotDone();
    cluster.ask(new Request.Decide(key("parked"), "ok", true, "", "test"));

    assertThat(found(parked.join()).progress().status()).isNotEqualTo(Status.WAITING);
    cluster.start(leader);
    cluster.awaitReady();
  }

  @Test
  void aWipedNodeRefillsWhileWorkGoesOn() throws IOException {
    var traffic = new Traffic(cluster, cluster.node("c1"));

    cluster.stop("c0");
    cluster.wipe("c0");
    traffic.awaitMore();
    RunningCoordinator wiped = cluster.start("c0");
    cluster.awaitReady();

    traffic.finish();
    assertThat(wiped.nodeStatus().replicas()).hasSize(3).allMatch(replica -> replica.log().ready());
    assertThat(wiped.status().join().clusterId()).isEqualTo("test");
  }

  @Test
  void aUsedDirectoryCannotFoundAnotherCluster() {
    assertThatThrownBy(
            () -> Coordinator.found(cluster.configs().getFirst(), Founding.of(cluster.contacts())))
        .isInstanceOf(IOException.class);
  }
}
