package dev.forkline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
@Timeout(180)
class ManyNamespacesTest {
  private static final int NAMESPACES = 1_500;

  @TempDir Path directory;

  @Test
  void aNodeWithNoReplicaOfTheCatalogFetchesWhatItsDiskLacksAndObeysAClosing() throws IOException {
    try (var cluster = TestCluster.start(directory, 4, 4)) {
      String outsider =
          cluster.nodes().stream()
              .filter(node -> node.nodeStatus().metadata() == null)
              .findFirst()
              .orElseThrow()
              .id();
      cluster.stop(outsider);
      forEach(cluster, i -> new Change.PutNamespace("t" + i));
      forEach(cluster, i -> new Change.PutRunbook("t" + i, "nap", nap(i), Map.of()));
      cluster.start(outsider);
      cluster.awaitReady();

      RunningCoordinator node = cluster.node(outsider);
      assertThat(node.catalog().state()).isEqualTo(cluster.node("c0").catalog().state());
      assertThat(node.ask(submission("t1499")).join()).isInstanceOf(Reply.Found.class);
      assertThat(node.deleteNamespace("t1499", "root", Token.OF_ROOT, "first").join())
          .isInstanceOf(Verdict.Refused.class);
      assertThat(node.deleteNamespace("t7", "root", Token.OF_ROOT, "second").join())
          .isInstanceOf(Verdict.Accepted.class);

      // As if the node that was deleting it had stopped here.
      node.change(Command.of("root", node.now() - 15_000, new Change.CloseNamespace("t8"))).join();
      assertThat(verdictOn(node, submission("t8"))).isInstanceOf(Reply.Refused.class);
      TestCluster.await(
          "the closing to be lifted",
          () -> verdictOn(node, submission("t8")) instanceof Reply.Refused still ? still : null);
    }
  }

  /** A refusal says to ask again if an earlier try is astray, as when a shard is handed back. */
  private static Reply verdictOn(RunningCoordinator node, Request.Submit submission) {
    for (int tries = 1; tries < 3; tries++) {
      try {
        return node.ask(submission).join();
      } catch (CompletionException e) {
        assertThat(e).hasMessageContaining("Its leader was lost for a moment");
      }
    }
    return node.ask(submission).join();
  }

  private static void forEach(TestCluster cluster, IntFunction<Change> change) {
    RunningCoordinator node = cluster.any();
    var answers =
        IntStream.range(0, NAMESPACES)
            .mapToObj(i -> node.change(Command.of("root", 0, change.apply(i))))
            .toList();
    assertThat(answers).allMatch(answer -> answer.join() instanceof Verdict.Accepted);
  }

  private static Json nap(int hours) {
    return Json.parse(
        "{\"kind\": \"runbook\", \"name\": \"nap\", \"steps\": [{\"id\": \"a\", \"wait\": \"%dh\"}]}"
            .formatted(hours + 1));
  }

  private static Request.Submit submission(String namespace) {
    var key = new WorkflowKey(namespace, "w");
    return new Request.Submit(key, "nap", Json.parse("{}"), Mode.SERIAL, false, "test", null);
  }
}
