package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ratis stops, or runs in circles, and says nothing. */
class StalledReplicaTest extends ClusterStory {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCandidateThatCouldNotWriteItsVoteStandsAgain(boolean toldToStand) throws Exception {
    cluster.electionMillis =
        1_000; // Another's election would fail b's log, which is another story.
    cluster.found("a", "b", "c");
    var behind = cluster.wires.drop(call -> call.to().equals("c") && call.carriesEntries());
    cluster.commit("on a and b");
    Path vote = cluster.files("b", "raft-meta").getFirst();
    Files.delete(vote);
    Files.createFile(Files.createDirectory(vote).resolve("in the way"));
    long term = cluster.status("b").term();
    cluster.wires.drop(call -> call.from().equals("c") && call.request() instanceof Message.Vote);

    if (toldToStand) {
      cluster.ledger("b").log.overthrow("a");
    } else {
      cluster.wires.isolate("a");
    }
    cluster.await("b to try", () -> cluster.status("b").term() > term);
    cluster.kill("a");
    cluster.assertStays("nobody leads", () -> cluster.leaders().isEmpty());
    FileUtils.deleteFully(vote);
    cluster.wires.remove(behind);

    cluster.assertNothingLost("b", "c");
  }

  @Test
  void anOrderToStandDoesNotRaiseTheTermForEver() throws Exception {
    cluster.electionMillis = 1_000;
    cluster.found("a", "b", "c");
    var mended = new CompletableFuture<Void>();
    var cut = new AtomicBoolean();
    cluster.wires.add(
        (call, delivery) -> {
          if (call.from().equals("b") && call.isRealVote()) {
            cut.set(true);
          }
          if (cut.get() && call.touches("b")) {
            mended.join(); // No answer at all, as when packets are lost.
          }
          return delivery.deliver();
        });
    var askedFirst = new AtomicBoolean();
    cluster.wires.add(
        (call, delivery) -> {
          if (cut.get() && call.from().equals("b") && call.request() instanceof Message.Vote) {
            askedFirst.compareAndSet(false, !call.isRealVote());
          }
          return delivery.deliver();
        });

    try {
      cluster.ledger("b").log.overthrow("a");
      cluster.await("b to ask before it raises its term", askedFirst::get);
    } finally {
      mended.complete(null);
    }
    cluster.assertNothingLost("a", "b", "c");
  }

  /** Ratis closes a replica that has moved away, and a read wakes its cache's thread just then. */
  @Test
  void aCloseDoesNotWaitForTheThreadThatWaitsForItsLock() throws Exception {
    cluster.found("a", "b", "c");
    for (String node : new String[] {"b", "a", "b", "a"}) {
      cluster.commit("step"); // Each term has a segment of its own.
      cluster.lead(node);
    }
    cluster.assertNothingLost("a", "b", "c");
    var division =
        (RaftServer.Division)
            cluster.inside("c", "supervisor", "trustFilter", "engine", "division");
    var log = (RaftLogBase) division.getRaftLog();
    var field = log.getClass().getDeclaredField("cacheEviction");
    field.setAccessible(true);
    var eviction = (AwaitToRun) field.get(log);
    cluster.wires.isolate("c");
    var closed = new CompletableFuture<Void>();

    Thread closing =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try (var _ = log.writeLock()) {
                    for (long index = 0; index < log.getNextIndex(); index++) {
                      log.get(index);
                    }
                    cluster.await("the cache's thread", () -> wakes(eviction, division));
                    log.close();
                    closed.complete(null);
                  } catch (Exception e) {
                    closed.completeExceptionally(e);
                  }
                });

    try {
      assertThat(closed).succeedsWithin(Duration.ofSeconds(20));
    } finally {
      closing.interrupt();
    }
  }

  private static boolean wakes(AwaitToRun eviction, RaftServer.Division division) {
    eviction.signal();
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(thread -> thread.getKey().getName().startsWith(division.getMemberId().toString()))
        .flatMap(thread -> Arrays.stream(thread.getValue()))
        .anyMatch(frame -> frame.getMethodName().equals("checkAndEvictCache"));
  }

  @Test
  void aFollowerWhoseWriteHangsIsNotReady() throws Exception {
    cluster.found("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");

    synchronized (
        cluster.inside("c", "supervisor", "trustFilter", "engine", "log")) { // Syncs need it.
      cluster.commit("one");
      cluster.awaitWaiting("c", "its disk");
    }

    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aFollowerOfAQuietGroupWhoseDiskTakesNoWriteIsNotReady() throws Exception {
    cluster.found("a", "b", "c");
    Path timed = cluster.dir("c").resolve("sync-timer");
    Files.move(
        Files.createSymbolicLink(root.resolve("link"), root),
        timed,
        StandardCopyOption.ATOMIC_MOVE);

    cluster.awaitWaiting("c", "its disk");

    Files.delete(timed);
    cluster.awaitReady("c");
  }
}
