package dev.forkline.replication;

import static java.util.Objects.requireNonNull;

import dev.forkline.replication.disk.SyncTimer;
import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.wire.Message;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;

class RecoveredDiskTest extends ClusterStory {
  private static final long STALL_MILLIS = 2_000;

  @Test
  void aReplicaDoesNotSleepThroughATimeOutThatItDrewWhileItsDiskStalled() throws Exception {
    cluster.found("a", "b", "c");
    cluster.wires.drop(_ -> true);
    letSyncsTake(STALL_MILLIS);
    cluster.await("b to sleep after a failed election", this::putToSleep);

    var stood = new AtomicBoolean();
    cluster.wires.watcher =
        call -> {
          if (call.from().equals("b") && call.request() instanceof Message.Vote) {
            stood.set(true);
          }
        };
    letSyncsTake(1);

    cluster.await("b to stand", stood::get);
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  private void letSyncsTake(long millis) throws ReflectiveOperationException {
    var timer = (SyncTimer) cluster.inside("b", "syncs");
    timer.close();
    synchronized (timer) {
      Arrays.fill((long[]) Cluster.partOf(timer, "recentMillis"), millis);
    }
  }

  /** A timer that is stopped stands for a long draw, so that the test depends on no clock. */
  private boolean putToSleep() throws Exception {
    Engine b = engine("b");
    var vote = engine("a").preVote("b").toBuilder().setPreVote(false);
    b.onVote(vote.setCandidateTerm(b.term() + 100).build());
    var division = (RaftServer.Division) Cluster.partOf(b, "division");
    synchronized (division) {
      if (!division.getInfo().isFollower()
          || division.properties().maxRpcTimeoutMs() < 8 * STALL_MILLIS) {
        return false;
      }
      var timer = (AtomicReference<?>) Cluster.partOf(division, "role", "followerState");
      ((Thread) requireNonNull(timer.get())).interrupt();
      return true;
    }
  }

  private Engine engine(String node) throws ReflectiveOperationException {
    return (Engine) cluster.inside(node, "supervisor", "trustFilter", "engine");
  }
}
