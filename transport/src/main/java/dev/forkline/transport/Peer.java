package dev.forkline.transport;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.PoolId;
import dev.forkline.transport.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * Who is at one end of a link.
 *
 * @param incarnation from {@link Incarnations#current}
 * @param format the newest of the {@link Formats} that it reads
 * @param token the name of the {@link WorkerToken} that it has proved to hold; null for a node that
 *     holds the cluster's. All else is its own word.
 * @param region a worker's. A coordinator tells its own in its beats.
 */
public record Peer(
    String id,
    NodeRole role,
    String zone,
    String incarnation,
    int format,
    @Nullable String token,
    String region) {
  /** One in the default region. */
  public Peer(
      String id,
      NodeRole role,
      String zone,
      String incarnation,
      int format,
      @Nullable String token) {
    this(id, role, zone, incarnation, format, token, NodeConfig.DEFAULT_REGION);
  }

  public Peer(String id, NodeRole role, String zone, String incarnation, int format) {
    this(id, role, zone, incarnation, format, null);
  }

  /** A node of this release. */
  public Peer(String id, NodeRole role, String zone, String incarnation) {
    this(id, role, zone, incarnation, Formats.NEWEST);
  }

  /** Null unless it is a pool's worker, which is trusted with nothing. */
  public @Nullable PoolId pool() {
    return PoolId.ofToken(token);
  }

  Peer holding(String name) {
    return new Peer(id, role, zone, incarnation, format, name, region);
  }

  public Peer inRegion(String name) {
    return new Peer(id, role, zone, incarnation, format, token, name);
  }

  @Override
  public String toString() {
    return id;
  }
}
