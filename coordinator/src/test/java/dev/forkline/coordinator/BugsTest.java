package dev.forkline.coordinator;

import static dev.forkline.coordinator.TestCluster.key;
import static dev.forkline.coordinator.TestCluster.submission;
import static dev.forkline.coordinator.TestCluster.untilNot;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.replication.Log;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What makes one leader throw would make each next one throw too. The node must outlive it. */
@Timeout(120)
class BugsTest {
  private static final int SHARDS = 2;
  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 1, SHARDS);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aLoggedWorkflowThatNoLeaderCanLoadIsSetAside() {
    String id = idIn(1, "lost");
    logAndElect(1, workflowWithoutItsProgram(id));

    assertThat(cluster.ask(Request.Get.now(key(id))).remarks().retrying())
        .asString()
        .contains("set aside");
    assertCompletes(idIn(1, "beside"));
    cluster.ask(new Request.Cancel(key(id), "test"));
    assertThat(cluster.ask(untilNot(Status.RUNNING, id)).progress().status())
        .isEqualTo(Status.CANCELLED);
  }

  private static void logAndElect(int shard, Batch batch) {
    RunningCoordinator node = cluster.node("c0");
    Log log = requireNonNull(node.parts.host.log(shard));
    TestCluster.await("a leader", () -> node.peers().leader(shard) == null ? "none" : null);
    long term = log.status().term();
    log.append(term, Codec.encode(batch)).join();
    log.resign(term);
    TestCluster.await("a new term", () -> log.status().term() > term ? null : term);
  }

  private static void assertCompletes(String id) {
    cluster.ask(submission(id, "page"));
    assertThat(cluster.ask(untilNot(Status.RUNNING, id)).progress().status())
        .isEqualTo(Status.COMPLETED);
  }

  @Test
  void aLogThatNoLeaderCanLoadStopsOnlyItsShard() {
    RunningCoordinator node = cluster.node("c0");
    List<Fact> facts = workflowWithoutItsProgram(idIn(0, "w")).facts();
    logAndElect(0, new Batch(List.of(facts.getLast()))); // A progress without its submission

    TestCluster.await(
        "the shard to be reported",
        () -> {
          String trouble = String.valueOf(node.status().join().shards().getFirst().waitingFor());
          return trouble.contains("met a bug") ? null : trouble;
        });

    assertCompletes(idIn(1, "w"));
  }

  @Test
  void aProposalThatTheMetadataLeaderCannotJudgeIsRefused() {
    var noSuchShard = new Proposal.Arrive(SHARDS, 1);

    assertThat(cluster.node("c0").parts.metadata.propose(noSuchShard).join())
        .isInstanceOf(Verdict.Refused.class);
    assertThat(cluster.change(new Change.PutNamespace("next")))
        .isInstanceOf(Verdict.Accepted.class);
  }

  private static Batch workflowWithoutItsProgram(String id) {
    var submission =
        new Submission(
            key(id),
            "n",
            "page",
            "lost",
            Json.NULL,
            Mode.SERIAL,
            false,
            1,
            "test",
            null,
            null,
            0,
            null,
            null,
            null,
            null,
            null,
            null);
    var progress = new Progress("request", 0, Phase.RUNNING, List.of(), null);
    return new Batch(
        List.of(new Fact.Started(submission), new Fact.Advanced(key(id), "page", 1, progress)));
  }

  private static String idIn(int shard, String stem) {
    return Stream.iterate(stem, id -> id + "w")
        .filter(id -> key(id).shard(SHARDS) == shard)
        .findFirst()
        .orElseThrow();
  }
}
