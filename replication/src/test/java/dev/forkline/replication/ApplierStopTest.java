package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;

/** Ratis's applier cannot read a committed entry, and Ratis is already waiting for it to stop. */
class ApplierStopTest extends ClusterStory {

  @Test
  void theReplicaStartsAgainByItself() throws Exception {
    cluster.found("a");
    cluster.commit("before");
    Ledger ledger = cluster.ledger("a");
    var ratis =
        (RaftServer.Division)
            cluster.inside("a", "supervisor", "trustFilter", "engine", "division");
    var mayApply = new CompletableFuture<Boolean>();
    var applying = new CompletableFuture<Boolean>();
    ledger.beforeApply =
        () -> {
          applying.complete(true);
          mayApply.join();
        };
    try {
      for (String entry : new String[] {"first", "second"}) {
        long index = ratis.getRaftLog().getNextIndex();
        var _ = cluster.append(ledger, entry);
        cluster.await(entry, () -> ratis.getRaftLog().getLastCommittedIndex() >= index);
      }
      cluster.await("the applier to be held", applying::isDone);

      // Ratis does both when a write fails.
      Thread.ofPlatform().daemon().start(ratis::close);
      cluster.await("Ratis to wait for its applier", () -> stopIndex(ratis).get() != null);
      ratis.getRaftLog().close();
    } finally {
      mayApply.complete(true);
    }

    cluster.assertNothingLost("a");
    assertThat(ledger.entries()).containsSubsequence("before", "first", "second");
  }

  private static AtomicReference<?> stopIndex(RaftServer.Division ratis)
      throws ReflectiveOperationException {
    var applier = (Supplier<?>) Cluster.partOf(ratis, "state", "stateMachineUpdater");
    return (AtomicReference<?>) Cluster.partOf(applier.get(), "stopIndex");
  }
}
