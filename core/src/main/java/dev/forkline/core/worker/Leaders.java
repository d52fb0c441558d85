package dev.forkline.core.worker;

import dev.forkline.core.protocol.FromWorker.Term;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The newest term that a worker has heard from, for each shard.
 *
 * <p>Terms start lower again when a majority of its replicas gets old disks. A deposed leader steps
 * down within a second of running. So an earlier term that keeps asking, while the newest is
 * silent, is the shard's own.
 */
final class Leaders {
  private static final int SECONDS_OF_ASKING = 5;
  private static final long SECOND_MILLIS = 1_000;

  /** An earlier term has asked in so many seconds, the last of which began {@code at}. */
  private record Claim(long term, int seconds, long at) {}

  private final Map<Integer, Long> terms = new TreeMap<>();
  private final Map<Integer, Claim> claims = new TreeMap<>();

  /** Returns false if a higher term has been seen. */
  boolean heard(int shard, long term) {
    boolean isNewest = terms.merge(shard, term, Math::max) == term;
    if (isNewest) {
      claims.remove(shard);
    }
    return isNewest;
  }

  /** Counts a read, and returns true if its term has just taken the place of a higher one. */
  boolean goesBackTo(int shard, long term, long now) {
    if (term >= terms.getOrDefault(shard, term)) {
      return false;
    }
    Claim claim = claims.get(shard);
    if (claim == null || term > claim.term()) {
      claims.put(shard, new Claim(term, 1, now));
    } else if (term == claim.term() && now - claim.at() >= SECOND_MILLIS) {
      if (claim.seconds() == SECONDS_OF_ASKING) {
        terms.put(shard, term);
        return true;
      }
      claims.put(shard, new Claim(term, claim.seconds() + 1, now));
    }
    return false;
  }

  void forget() {
    terms.clear();
    claims.clear();
  }

  List<Term> terms() {
    return terms.entrySet().stream().map(each -> new Term(each.getKey(), each.getValue())).toList();
  }
}
