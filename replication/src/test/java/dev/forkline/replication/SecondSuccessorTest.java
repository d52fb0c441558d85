package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.wire.Message;
import java.lang.reflect.Field;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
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

  @Test
  void alsoIfItFailsBeforeRatisHasSetItsTimeOut() throws Exception {
    cluster.electionMillis = 1_000;
    cluster.found("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    cluster.wires.drop(call -> call.request() instanceof Message.TakeOver && call.to().equals("b"));
    var a = (Engine) cluster.inside("a", "supervisor", "trustFilter", "engine");
    cluster.await("a to be idle", () -> a.lag().values().stream().allMatch(lag -> lag == 0));
    Object division = cluster.inside("a", "supervisor", "trustFilter", "engine", "division");
    Field executor = division.getClass().getDeclaredField("serverExecutor");
    executor.setAccessible(true);
    ((ExecutorService) executor.get(division)).shutdown();
    executor.set(division, MoreExecutors.newDirectExecutorService());

    assertThat(Cluster.succeeds(a.handOver("b"))).isFalse();

    assertThat(Cluster.succeeds(a.handOver("c"))).isTrue();
  }
}
