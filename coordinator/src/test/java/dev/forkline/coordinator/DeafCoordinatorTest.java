package dev.forkline.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.coordinator.status.ClusterStatus;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.worker.Uplink;
import dev.forkline.transport.Address;
import dev.forkline.transport.Incarnations;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
@Timeout(240)
class DeafCoordinatorTest {
  @Test
  void shardsGoWhereTheWorkersAreHeardAndSpreadAgainOnceAllHearThem(@TempDir Path directory)
      throws IOException {
    try (var cluster = new TestCluster(directory, 3);
        var worker = new Beating(cluster.configs().getFirst().token())) {
      var founding = new Founding("test", cluster.contacts(), 3, 3);
      for (NodeConfig config : cluster.configs()) {
        Coordinator.found(config, founding);
        cluster.start(config.id());
      }
      awaitLeaders(cluster, "c0", "c1", "c2");

      worker.reach(cluster.contacts().get(1));
      awaitLeaders(cluster, "c1", "c1", "c1");

      worker.reach(cluster.contacts().get(0));
      worker.reach(cluster.contacts().get(2));
      awaitLeaders(cluster, "c0", "c1", "c2");
    }
  }

  private static void awaitLeaders(TestCluster cluster, String... wanted) {
    TestCluster.await(
        "balance, with the leaders " + List.of(wanted),
        () -> {
          ClusterStatus status = cluster.any().status().join();
          List<String> leaders =
              status.shards().stream().map(s -> String.valueOf(s.leader())).sorted().toList();
          return status.balanced() && leaders.equals(List.of(wanted)) ? null : status.shards();
        });
  }

  /** A worker that only beats, and reaches only the coordinators that it is told to. */
  private static final class Beating implements Link.Handler, AutoCloseable {
    private final ScheduledExecutorService timer = Threads.pool("beats", 1);
    private final Network network;

    Beating(String token) throws IOException {
      network =
          new Network(new Peer("w", NodeRole.WORKER, "a", Incarnations.current()), token, null, 1);
    }

    void reach(Contact coordinator) {
      var _ = network.dial(Address.parse(coordinator.linkAddress()), this);
    }

    @Override
    public void opened(Link link) {
      byte[] beat = Codec.encode(new Uplink.Heartbeat(1, false, 0, null));
      var _ = timer.scheduleWithFixedDelay(() -> link.send(beat), 0, 100, MILLISECONDS);
    }

    @Override
    public void received(Link link, byte[] message) {}

    @Override
    public void closed(Link link) {}

    @Override
    public void close() {
      timer.close();
      network.close();
    }
  }
}
