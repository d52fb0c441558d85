package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Seat;
import dev.forkline.core.guard.Mail.Sender;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The shards that this node leads. */
final class Seats {
  /** How many this node hears from, itself included. */
  volatile int coordinators = 1;

  private final long life;
  private final Map<Integer, Seat> seats = new TreeMap<>();

  /** For each seat, the revision that first had it. */
  private final Map<Integer, Long> firstRevisions = new TreeMap<>();

  private final Map<Integer, Long> newestTerms = new TreeMap<>();
  private volatile long oldestRevision = Long.MAX_VALUE;
  private volatile Sender sender;
  private long reports;

  Seats(long life) {
    this.life = life;
    sender = new Sender(life, 0, List.of());
  }

  synchronized void seated(int shard, long term) {
    newestTerms.merge(shard, term, Math::max);
    seats.put(shard, new Seat(shard, term, false));
    firstRevisions.put(shard, revision() + 1);
    publish();
  }

  synchronized void tookOver(int shard) {
    seats.computeIfPresent(shard, (_, seat) -> new Seat(shard, seat.term(), true));
    publish();
  }

  synchronized void resigned(int shard) {
    seats.remove(shard);
    firstRevisions.remove(shard);
    publish();
  }

  /** A deposed leader's seat would hide its successor's calls, and keep a ledger that has moved. */
  synchronized boolean dropIfBefore(int shard, long term) {
    newestTerms.merge(shard, term, Math::max);
    Seat seat = seats.get(shard);
    boolean deposed = seat != null && seat.term() < term;
    if (deposed) {
      resigned(shard);
    }
    return deposed;
  }

  private void publish() {
    oldestRevision = firstRevisions.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    sender = new Sender(life, sender.revision() + 1, List.copyOf(seats.values()));
  }

  /** Whether it still leads a shard that it led at that revision, in the same term. */
  boolean keptAnySince(long revision) {
    return oldestRevision <= revision;
  }

  /** The term in which this node leads the shard, or 0. */
  synchronized long term(int shard) {
    Seat seat = seats.get(shard);
    return seat == null ? 0 : seat.term();
  }

  /** The latest term in which any node is known to have led the shard, or 0. */
  synchronized long newestTerm(int shard) {
    return newestTerms.getOrDefault(shard, 0L);
  }

  Sender sender() {
    return sender;
  }

  /** Counts for all gates, so that one which is made again goes on where the last left off. */
  long nextReport() {
    return reports++;
  }

  long life() {
    return life;
  }

  long revision() {
    return sender.revision();
  }
}
