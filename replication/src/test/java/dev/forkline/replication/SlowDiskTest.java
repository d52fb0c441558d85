package dev.forkline.replication;

import dev.forkline.replication.wire.Message;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SlowDiskTest extends ClusterStory {
  private final CompletableFuture<Void> mended = new CompletableFuture<>();

  @AfterEach
  void mend() {
    mended.complete(null);
  }

  /** This also shows that Ratis still reads its time-outs where we put ours. */
  @Test
  void aLeaderIsElectedThoughEachVoteTakesSeveralTimeOuts() throws Exception {
    cluster.found("a", "b", "c");
    cluster.wires.add(
        (call, delivery) -> {
          Message.Reply reply = delivery.deliver();
          if (call.isRealVote()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(4 * Cluster.ELECTION_MILLIS));
          }
          return reply;
        });

    cluster.kill("a");

    cluster.assertNothingLost("b", "c");
  }

  @Test
  void aFollowerThatHangsHoldsUpNoCommit() throws Exception {
    cluster.snapshotEvery = 10;
    cluster.found("a", "b", "c");
    cluster.wires.add(
        (call, delivery) -> {
          if (call.to().equals("c")) {
            mended.join();
          }
          return delivery.deliver();
        });

    cluster.commitMany("x".repeat(300), 50);

    mend();
    cluster.assertNothingLost("a", "b", "c");
  }

  private Ledger stallTheLeader() throws Exception {
    cluster.electionMillis = 1_000;
    cluster.found("a", "b", "c");
    Ledger a = cluster.ledger("a");
    var stalled = new AtomicBoolean();
    a.beforeApply =
        () -> {
          stalled.set(true);
          mended.join();
        };
    a.log.append(a.term, new byte[] {'x'});
    cluster.await("a to stall", stalled::get);
    return a;
  }

  @Test
  void aLeaderWhoseStoreHangsHandsOverWhenAsked() throws Exception {
    Ledger a = stallTheLeader();

    cluster.await(
        "a successor",
        () -> Cluster.succeeds(a.log.transferLeadership("b")) || cluster.leaders().size() > 1);

    cluster.assertNothingLost("b", "c");
  }

  @Test
  void aLeaderWhoseStoreHangsHandsOverByItself() throws Exception {
    stallTheLeader();

    cluster.await("a successor", () -> cluster.leaders().size() > 1);

    cluster.assertNothingLost("b", "c");
    mend();
    cluster.assertNothingLost("a", "b", "c");
  }
}
