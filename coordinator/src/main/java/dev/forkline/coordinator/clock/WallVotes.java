package dev.forkline.coordinator.clock;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a majority of the coordinators' wall clocks say. Each is kept as its offset from this
 * machine's monotonic clock. Only {@link #ownHasJumped} may be called without the owner's lock.
 */
final class WallVotes {
  /** Wall clocks this near to each other agree, and this near to the cluster's time leave it be. */
  static final long TOLERANCE_MILLIS = 2_000;

  /** Two clocks that took longer than this to read were not read together. */
  private static final long READING_MILLIS = 20;

  /**
   * One peer's wall clock.
   *
   * @param offset too low by the reading's delay, so it can prove only that the time is behind
   * @param lead of the peer's own time over it, which no delay changes; null until that is agreed
   */
  private record Vote(long offset, @Nullable Long lead) {}

  private final LongSupplier wallMillis;
  private final LongSupplier monotonicMillis;
  private final Map<String, Vote> peers = new HashMap<>();
  private volatile long own;

  WallVotes(LongSupplier wallMillis, LongSupplier monotonicMillis) {
    this.wallMillis = wallMillis;
    this.monotonicMillis = monotonicMillis;
    own = wallMillis.getAsLong() - monotonicMillis.getAsLong();
  }

  long own() {
    return own;
  }

  /** Forward, since it was last read. */
  boolean ownHasJumped() {
    return wallMillis.getAsLong() - monotonicMillis.getAsLong() - own > TOLERANCE_MILLIS;
  }

  void readOwn() {
    long before = monotonicMillis.getAsLong();
    long wall = wallMillis.getAsLong();
    long after = monotonicMillis.getAsLong();
    if (after - before <= READING_MILLIS) {
      own = wall - after;
    }
  }

  void heard(String peer, ClusterClock.Reading reading) {
    Long wall = reading.wallMillis();
    if (wall == null) {
      peers.remove(peer);
    } else {
      // Its own, since a newer lead would pass for a jump beside a reading from before it.
      long kept = reading.jumps() == null ? 0 : reading.jumps().keptLead();
      Long lead = reading.agreed() ? Long.valueOf(reading.millis() - wall) : null;
      peers.put(peer, new Vote(wall + kept - monotonicMillis.getAsLong(), lead));
    }
  }

  void forget(String peer) {
    peers.remove(peer);
  }

  /** With the lead that the time keeps over them. Null if no majority of so many agrees. */
  @Nullable Long offsetOfMost(long keptLead, int coordinators) {
    return reachedByMost(own + keptLead, peers.values().stream().map(Vote::offset), coordinators);
  }

  /** How far a time with this offset is ahead of them. Null if no majority agrees. */
  @Nullable Long leadOverMost(long offset, int coordinators) {
    Stream<Long> leads = peers.values().stream().flatMap(vote -> Stream.ofNullable(vote.lead()));
    return reachedByMost(offset - own, leads, coordinators);
  }

  /** The highest value that a majority of agreeing ones has reached. */
  private static @Nullable Long reachedByMost(long mine, Stream<Long> theirs, int coordinators) {
    List<Long> sorted = Stream.concat(Stream.of(mine), theirs).sorted().toList();
    int others = coordinators / 2;
    for (int first = sorted.size() - 1 - others; first >= 0; first--) {
      if (sorted.get(first + others) - sorted.get(first) <= TOLERANCE_MILLIS) {
        return sorted.get(first);
      }
    }
    return null;
  }
}
