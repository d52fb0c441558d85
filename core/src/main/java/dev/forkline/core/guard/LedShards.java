package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Seat;
import dev.forkline.core.guard.Mail.Sender;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The shards that this node leads. */
final class LedShards {
  /** How many this node hears from, itself included. */
  volatile int coordinators = 1;

  private final long life;
  private final Map<Integer, Seat> seats = new TreeMap<>();

  /** For each seat, the revision that first had it. */
  private final Map<Integer, Long> firstRevisions = new TreeMap<>();

  private final Map<Integer, SeatLog> logs = new TreeMap<>();

  /** The seats that may have been lost before the newest keeper began, for all that is known. */
  private final Set<Integer> unproved = new TreeSet<>();

  private final Map<Integer, Long> keepersTerms = new TreeMap<>();
  private long doubts;

  private final Map<Integer, Long> newestTerms = new TreeMap<>();
  private volatile long oldestRevision = Long.MAX_VALUE;
  private volatile Sender sender;
  private long reports;

  LedShards(long life) {
    this.life = life;
    sender = new Sender(life, 0, List.of());
  }

  synchronized void seated(int shard, long term, SeatLog log) {
    logs.put(shard, log);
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
    logs.remove(shard);
    unproved.remove(shard);
    publish();
  }

  /**
   * A shard has a keeper in this term. If that is news, no seat counts as cover until its log has
   * proved it, and {@code onProof} follows each proof. Returns whether it was.
   */
  boolean heardOfKeeper(int shard, long term, Runnable onProof) {
    var asked = new TreeMap<Integer, SeatLog>();
    long doubt;
    synchronized (this) {
      if (term <= keepersTerms.getOrDefault(shard, 0L)) {
        return false;
      }
      keepersTerms.put(shard, term);
      doubt = ++doubts;
      asked.putAll(logs);
      unproved.addAll(logs.keySet());
      publish();
    }
    asked.forEach(
        (own, log) ->
            log.afterRound(
                () -> {
                  if (proved(own, doubt)) {
                    onProof.run();
                  }
                }));
    return true;
  }

  private synchronized boolean proved(int shard, long doubt) {
    boolean news = doubt == doubts && unproved.remove(shard);
    if (news) {
      publish();
    }
    return news;
  }

  /** Null unless this node leads the shard in this term. */
  synchronized @Nullable SeatLog log(int shard, long term) {
    return term(shard) == term ? logs.get(shard) : null;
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
    List<Seat> shown =
        seats.values().stream()
            .map(
                it ->
                    new Seat(
                        it.shard(), it.term(), it.tookOver() && !unproved.contains(it.shard())))
            .toList();
    sender = new Sender(life, sender.revision() + 1, shown);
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
