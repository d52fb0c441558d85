package dev.forkline.coordinator;

import static dev.forkline.coordinator.TestCluster.key;
import static dev.forkline.coordinator.TestCluster.submission;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.backup.Backup;
import dev.forkline.coordinator.backup.BackupFile;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A page is answered between the copies of two shards: its sender's, and its shared key's. */
@Timeout(180)
class BackupOfKeysTest {
  private static final int SHARDS = 2;
  private static final int KEYS_SHARD =
      new KeyId("default", "page", Json.parse("[\"storm\"]").digest()).shard(SHARDS);
  private static final int HOLDERS_SHARD = 1 - KEYS_SHARD;
  private static final String HOLDER = idIn(HOLDERS_SHARD, "holder");
  private static final String SHARER = idIn(KEYS_SHARD, "sharer");

  @TempDir Path directory;
  private TestCluster old;
  private TestCluster restored;
  private CompletableFuture<Integer> pageStatus;

  @BeforeEach
  void sendAPage() throws IOException {
    old = TestCluster.start(directory.resolve("old"), 1, SHARDS);
    restored = new TestCluster(directory.resolve("new"), 1);
    pageStatus = old.tools.stallPages();
    old.ask(submission(HOLDER, "page-once"));
    TestCluster.await("the page", () -> old.tools.pages(HOLDER) == 1 ? null : "not sent");
    old.ask(submission(SHARER, "page-once"));
  }

  @AfterEach
  void stop() {
    old.close();
    restored.close();
  }

  @Test
  void aWriteThatIsShownAsDoneKeepsItsKey() throws IOException {
    restoreWithLateCopyOf(
        HOLDERS_SHARD,
        () -> {
          pageStatus.complete(200);
          settled(old, SHARER);
          // The holder's shard has now been told that it may forget its write.
          return settled(old, HOLDER);
        });

    assertThat(settled(restored, HOLDER)).isEqualTo(Status.COMPLETED);
    assertThat(settled(restored, SHARER)).isEqualTo(Status.COMPLETED);
    assertThat(restored.ask(Request.Get.now(key(SHARER))).steps().getLast().sharedFrom())
        .isEqualTo(HOLDER);
  }

  @Test
  void aWriteThatIsInDoubtKeepsItsKey() throws IOException {
    restoreWithLateCopyOf(
        KEYS_SHARD,
        () -> {
          pageStatus.complete(400);
          return settled(old, HOLDER);
        });

    boolean holderInDoubt = settled(restored, HOLDER) == Status.IN_DOUBT;
    // Unless the backup had to start again, and so saw the page fail.
    assertThat(holderInDoubt && settled(restored, SHARER) != Status.IN_DOUBT)
        .as("the key has passed on, though its holder is in doubt")
        .isFalse();
  }

  @Test
  void aShardThatIsCopiedAfterItsPauseHasLapsedIsCopiedAgainWithTheOthers() throws IOException {
    restoreWithLateCopyOf(
        KEYS_SHARD,
        () -> {
          pageStatus.complete(200);
          return settled(old, SHARER); // Which it can be only once the pause is over.
        });

    assertThat(settled(restored, SHARER)).isEqualTo(Status.COMPLETED);
    assertThat(settled(restored, HOLDER)).isEqualTo(Status.COMPLETED);
  }

  /** Backs up so that {@code meanwhile} runs after the other shard is copied, and before this. */
  private void restoreWithLateCopyOf(int shard, Callable<Status> meanwhile) throws IOException {
    CoordinatorWiring parts = old.any().parts;
    var otherCopied = new CompletableFuture<Void>();
    var asked = new AtomicInteger();
    InvocationHandler delaying =
        (_, method, args) -> {
          Callable<Object> call = () -> method.invoke(parts.mesh, args);
          if (args == null || args.length < 2 || !isForCheckpoint(args[1])) {
            return call.call();
          }
          int number = asked.getAndIncrement(); // The shards are asked in order.
          if (number != shard) {
            return ((CompletableFuture<?>) call.call())
                .whenComplete((_, _) -> otherCopied.complete(null));
          }
          return otherCopied.thenComposeAsync(
              _ -> after(meanwhile, call), Thread::startVirtualThread);
        };
    var peers =
        (Peers)
            Proxy.newProxyInstance(
                Peers.class.getClassLoader(), new Class<?>[] {Peers.class}, delaying);
    Path file = directory.resolve("backup.zip");
    try (OutputStream out = Files.newOutputStream(file)) {
      Backup.write(peers, parts.metadata, parts.config.token(), parts.clock, out);
    }
    assertThat(pageStatus).isDone();
    Coordinator.restore(
        restored.configs().getFirst(), restored.contacts(), new BackupFile(file), 0);
    restored.startAll();
    restored.change(new Change.ReleaseWrites(Level.CLUSTER));
  }

  private static boolean isForCheckpoint(Object argument) {
    return argument instanceof PeerQuestion<?, ?> question && question.name().equals("checkpoint");
  }

  private static CompletableFuture<?> after(Callable<Status> first, Callable<Object> ask) {
    try {
      first.call();
      return (CompletableFuture<?>) ask.call();
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static Status settled(TestCluster cluster, String id) {
    Supplier<Status> status = () -> cluster.ask(Request.Get.now(key(id))).progress().status();
    var moving = EnumSet.of(Status.RUNNING, Status.WAITING);
    TestCluster.await(id + " to settle", () -> moving.contains(status.get()) ? "moving" : null);
    return status.get();
  }

  private static String idIn(int shard, String stem) {
    return IntStream.range(0, 100)
        .mapToObj(n -> stem + n)
        .filter(id -> key(id).shard(SHARDS) == shard)
        .findFirst()
        .orElseThrow();
  }
}
