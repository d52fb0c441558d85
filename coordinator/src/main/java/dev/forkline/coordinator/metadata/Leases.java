package dev.forkline.coordinator.metadata;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The metadata leader's record of which copies may be believed current. Times are its monotonic
 * clock's.
 *
 * <p>A lease ends at most {@link Sync#LEASE_MILLIS} after the start of a round in which a majority
 * followed this leader. A later leader is elected after that start, so it need only assume a full
 * lease, for every node, from the moment that it took over.
 */
final class Leases {
  private record Holder(long version, long until) {}

  private final Map<String, Holder> holders = new HashMap<>();
  private final Holder unheardOf;
  private long grantableUntil;

  Leases(long now) {
    unheardOf = new Holder(0, now + Sync.LEASE_MILLIS);
    grantableUntil = now;
  }

  void confirmed(long roundStartedAt) {
    grantableUntil = Math.max(grantableUntil, roundStartedAt + Sync.LEASE_MILLIS);
  }

  void acknowledged(String node, long version) {
    holders.put(node, new Holder(version, holder(node).until()));
  }

  /** The lease's length from when the question arrived, which was after it was sent. */
  long grant(String node, long askedAt) {
    Holder holder = holder(node);
    holders.put(node, new Holder(holder.version(), Math.max(holder.until(), grantableUntil)));
    return Math.max(0, grantableUntil - askedAt);
  }

  /** Whether these nodes, and all that have asked, hold this version or know that they may not. */
  boolean haveReached(Collection<String> nodes, long version, long now) {
    return Stream.concat(nodes.stream().map(this::holder), holders.values().stream())
        .allMatch(holder -> holder.version() >= version || now > holder.until());
  }

  private Holder holder(String node) {
    return holders.getOrDefault(node, unheardOf);
  }
}
