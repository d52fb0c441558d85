package dev.forkline.coordinator;

import static dev.forkline.coordinator.TestCluster.key;
import static dev.forkline.coordinator.TestCluster.submission;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.transport.Address;
import dev.forkline.transport.Incarnations;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hold or a cancel is answered while a large write waits for its worker to have room. */
@Tag("long")
@Timeout(180)
class LastLookTest {
  private static final long WORKERS_CLOCK = 1;

  private record Arrival(ToWorker.Release order, ByteBudget.Reservation portion) {}

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriteThatWaitsForRoomIsWithdrawn(boolean byHold, @TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, 1);
        var worker = new Cramped(cluster.configs().getFirst().token())) {
      Coordinator.found(
          cluster.configs().getFirst(), new Founding("test", cluster.contacts(), 1, 3));
      cluster.start("c0");
      var _ =
          worker.network.dial(Address.parse(cluster.contacts().getFirst().linkAddress()), worker);
      cluster.awaitReady();
      cluster.defineRunbooks();
      cluster.defineRunbook(
          "large",
          "{\"id\": \"page\", \"tool\": \"page\", \"args\": {\"text\": \"%s\"}}"
              .formatted("x".repeat(8 << 10)),
          Map.of("page", ToolEffect.WRITE));
      cluster.ask(submission("first", "large"));
      Arrival first = worker.next();
      assertThat(first.order().deadline()).isGreaterThan(WORKERS_CLOCK);
      cluster.ask(submission("second", "large"));
      TestCluster.await(
          "the offer", () -> worker.room.namespacesWaiting().isEmpty() ? "not made" : null);

      if (byHold) {
        assertThat(cluster.change(new Change.HoldWrites(Level.CLUSTER, "test")))
            .isInstanceOf(Verdict.Accepted.class);
      } else {
        cluster.ask(new Request.Cancel(key("second"), "test"));
      }
      first.portion().close();

      assertThat(worker.next().order().deadline()).isLessThan(WORKERS_CLOCK);
    }
  }

  /** A worker that has room for one large order, and makes no call. */
  private static final class Cramped implements Link.Handler, AutoCloseable {
    final ByteBudget room = new ByteBudget(1 << 10);
    final Network network;
    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final ScheduledExecutorService timer = Threads.pool("beats", 1);

    Cramped(String token) throws Exception {
      network =
          new Network(new Peer("w", NodeRole.WORKER, "a", Incarnations.current()), token, null, 1);
    }

    Arrival next() throws InterruptedException {
      return requireNonNull(arrivals.poll(60, SECONDS), "nothing came");
    }

    @Override
    public void opened(Link link) {
      byte[] beat = Codec.encode(new Uplink.Heartbeat(WORKERS_CLOCK, false, 0, null));
      var _ = timer.scheduleWithFixedDelay(() -> link.send(beat), 0, 100, MILLISECONDS);
    }

    @Override
    public ByteBudget room(Link link) {
      return room;
    }

    @Override
    public void received(Link link, byte[] message) {}

    @Override
    public void received(Link link, byte[] message, ByteBudget.Reservation portion) {
      var packed = (Downlink.Packed) Codec.decode(message, Downlink.class);
      arrivals.add(new Arrival((ToWorker.Release) packed.message(), portion));
    }

    @Override
    public void closed(Link link) {}

    @Override
    public void close() {
      timer.close();
      network.close();
    }
  }
}
