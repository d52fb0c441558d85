package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.thirdparty.com.google.common.collect.ForwardingMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpTest extends ClusterStory {
  private static final String ENTRY = "x".repeat(50_000);

  /** Node c then misses fifteen snapshots' worth of entries, which is less than the history. */
  private void loseCAfterALongHistory() throws Exception {
    cluster.snapshotEvery = 1_000; // Or 100 KB.
    cluster.found("a", "b", "c");
    cluster.commit("history".repeat(1_000_000));
    commitUntilLogsAreShort();
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("c");
    cluster.commitMany(ENTRY, 30);
  }

  private void commitUntilLogsAreShort() throws Exception {
    cluster.await(
        "the logs to be purged",
        () -> {
          cluster.commit(ENTRY);
          return cluster.logBytes("a") < 1_000_000 && cluster.logBytes("b") < 1_000_000;
        });
  }

  @Test
  void aFollowerThatMissedLessThanTheHistoryNeedsNoSnapshotWhoeverLeads() throws Exception {
    loseCAfterALongHistory();
    for (String leader : List.of("b", "a", "b")) {
      cluster.lead(leader);
      cluster.commitMany(ENTRY, 6);
    }

    cluster.wires.drop(call -> call.request() instanceof Message.Chunk);
    cluster.start("c");

    cluster.assertNothingLost("a", "b", "c");
    commitUntilLogsAreShort();
  }

  @Test
  void norIfItsLeaderStepsDownJustAsItTrimsItsLog() throws Exception {
    loseCAfterALongHistory();
    cluster.lead("a");
    var engine = (Engine) cluster.inside("a", "supervisor", "trustFilter", "engine");
    var senders = new DeposingSenders(engine);
    cluster.await(
        "a to step down",
        () -> {
          cluster.lead("a");
          return senders.hasDeposed;
        });
    cluster.commitMany(ENTRY, 6);
    cluster.wires.drop(call -> call.request() instanceof Message.Chunk);
    cluster.wires.drop(
        call -> call.from().equals("b") && call.carriesEntries() && call.to().equals("c"));
    cluster.start("c");

    cluster.awaitNoLag("a");
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aFollowerGetsEntriesThatItsLeaderHasOnlyInTheSegmentThatItIsWriting() throws Exception {
    cluster.snapshotEvery = 100_000;
    cluster.found("a", "b", "c");
    cluster.lead("a");
    cluster.kill("c");
    cluster.commitMany("small", 40);
    cluster.commitMany(ENTRY, 10);

    cluster.wires.drop(call -> call.request() instanceof Message.Vote);
    cluster.start("c");
    cluster.commitMany(ENTRY, 20);

    cluster.assertNothingLost("a", "b", "c");
  }

  /** Takes the place of a leader's senders, and deposes it when a trim first looks at them. */
  private static final class DeposingSenders extends ForwardingMap<Object, Object> {
    private final Engine engine;
    private final Map<Object, Object> real;
    volatile boolean hasDeposed;

    @SuppressWarnings("unchecked")
    DeposingSenders(Engine engine) throws ReflectiveOperationException {
      this.engine = engine;
      Object transport = Cluster.partOf(engine, "transport");
      var field = transport.getClass().getDeclaredField("senders");
      field.setAccessible(true);
      real = (Map<Object, Object>) field.get(transport);
      field.set(transport, this);
    }

    @Override
    protected Map<Object, Object> delegate() {
      if (!hasDeposed
          && StackWalker.getInstance()
              .walk(calls -> calls.anyMatch(call -> call.getMethodName().equals("trimLog")))) {
        hasDeposed = true;
        assertThatNoException().isThrownBy(() -> engine.handOver(null).get());
      }
      return real;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSnapshotIsOfferedFirstOnlyWhenEveryNodeReadsOffers(int format) throws Exception {
    cluster.format = format;
    cluster.snapshotEvery = 10;
    cluster.found("a", "b", "c");
    cluster.kill("c");
    cluster.commitMany("x".repeat(300), 40);
    cluster.await("a to purge", () -> cluster.files("a", "log_0-\\d+").isEmpty());
    cluster.await("b to purge", () -> cluster.files("b", "log_0-\\d+").isEmpty());
    cluster.wipe("c");
    var offered = new AtomicBoolean();
    cluster.wires.add(
        (call, delivery) -> {
          offered.compareAndSet(false, call.request() instanceof Message.Offer);
          return delivery.deliver();
        });

    cluster.start("c");

    cluster.assertNothingLost("a", "b", "c");
    assertThat(cluster.ledger("c").snapshotsRestored).hasPositiveValue();
    assertThat(offered.get()).isEqualTo(format == 2);
  }
}
