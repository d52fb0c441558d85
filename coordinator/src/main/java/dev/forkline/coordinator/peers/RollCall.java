package dev.forkline.coordinator.peers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.core.codec.Codec;
import dev.forkline.transport.Incarnations;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import dev.forkline.transport.config.NodeConfig;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Listens to the coordinators that a config names. It sends no beat, and so joins nothing. */
public final class RollCall implements Link.Handler {
  private final String cluster;
  private final CompletableFuture<@Nullable String> member = new CompletableFuture<>();

  private RollCall(String cluster) {
    this.cluster = cluster;
  }

  /**
   * The id of one that has the config's token and belongs to this cluster; null if none answers.
   */
  public static @Nullable String memberOf(String cluster, NodeConfig config, Duration patience) {
    if (config.coordinators().isEmpty()) {
      return null;
    }
    var call = new RollCall(cluster);
    var self = new Peer("roll-call", NodeRole.COORDINATOR, config.zone(), Incarnations.current());
    try (var network = new Network(self, config.token(), config.tls(), 1)) {
      config.coordinators().forEach(address -> network.dial(address, call));
      return call.member.completeOnTimeout(null, patience.toMillis(), MILLISECONDS).join();
    }
  }

  @Override
  public void opened(Link link) {}

  @Override
  public void received(Link link, byte[] message) {
    if (Codec.decode(message, Frame.class) instanceof Frame.Beat beat
        && cluster.equals(beat.cluster())) {
      member.complete(beat.contact().id());
    }
  }

  @Override
  public void closed(Link link) {}
}
