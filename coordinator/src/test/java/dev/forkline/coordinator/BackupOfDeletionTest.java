package dev.forkline.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.backup.Backup;
import dev.forkline.coordinator.backup.BackupFile;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
@Timeout(180)
class BackupOfDeletionTest {
  private static final WorkflowKey OPEN = new WorkflowKey("team", "open");

  @Test
  void aNamespaceThatIsDeletedAfterTheCheckpointsLeavesNoOpenWorkflow(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("backup.zip");
    try (var old = TestCluster.start(directory.resolve("old"), 1, 1);
        OutputStream out = Files.newOutputStream(file)) {
      old.change(new Change.PutNamespace("team"));
      Json nap =
          Json.parse(
              """
              {"kind": "runbook", "name": "nap", "steps": [{"id": "nap", "wait": "1h"}]}""");
      old.change(new Change.PutRunbook("team", "nap", nap, Map.of()));
      old.ask(
          new Request.Submit(OPEN, "nap", Json.parse("{}"), Mode.SPECULATIVE, false, "t", null));
      CoordinatorWiring parts = old.any().parts;
      Backup.write(
          deletingAfterCheckpoint(old), parts.metadata, parts.config.token(), parts.clock, out);
    }

    try (var restored = new TestCluster(directory.resolve("new"), 1)) {
      Coordinator.restore(
          restored.configs().getFirst(), restored.contacts(), new BackupFile(file), 0);
      restored.startAll();

      assertThat(restored.any().catalog().state().namespaces()).doesNotContainKey("team");
      assertThat(restored.ask(Request.Get.now(OPEN)).progress().status())
          .isEqualTo(Status.CANCELLED);
    }
  }

  private static Peers deletingAfterCheckpoint(TestCluster cluster) {
    var deleted = new AtomicBoolean();
    InvocationHandler handler =
        (_, method, args) -> {
          Object answer = method.invoke(cluster.any().parts.mesh, args);
          if (method.getName().equals("ask")
              && ((PeerQuestion<?, ?>) args[1]).name().equals("checkpoint")
              && !deleted.getAndSet(true)) {
            Object taken = ((CompletableFuture<?>) answer).join();
            cluster.ask(new Request.Cancel(OPEN, "test"));
            assertThat(
                    cluster
                        .any()
                        .parts
                        .deletion
                        .delete("team", "root", Token.OF_ROOT, "deletion")
                        .join())
                .isInstanceOf(Verdict.Accepted.class);
            return completedFuture(taken);
          }
          return answer;
        };
    return (Peers)
        Proxy.newProxyInstance(Peers.class.getClassLoader(), new Class<?>[] {Peers.class}, handler);
  }
}
