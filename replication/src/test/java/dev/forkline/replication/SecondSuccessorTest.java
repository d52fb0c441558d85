package dev.forkline.replication;

import dev.forkline.replication.wire.Message;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SecondSuccessorTest extends ClusterStory {
  /** Its leader has resigned already, so the group would wait for an election time-out too. */
  @Test
  void aHandOverThatFailsGoesToAnotherMember() throws Exception {
    cluster.found("a", "b", "c");
    var askedC = new AtomicBoolean();
    cluster.wires.drop(call -> call.request() instanceof Message.TakeOver && call.to().equals("b"));
    cluster.wires.watcher =
        call -> {
          if (call.request() instanceof Message.TakeOver && call.to().equals("c")) {
            askedC.set(true);
          }
        };

    cluster.await(
        "c to be asked",
        () -> {
          if (!askedC.get()) {
            cluster.lead("a");
            var _ = Cluster.succeeds(cluster.ledger("a").log.transferLeadership("b"));
          }
          return askedC.get();
        });

    cluster.assertNothingLost("a", "b", "c");
  }
}
