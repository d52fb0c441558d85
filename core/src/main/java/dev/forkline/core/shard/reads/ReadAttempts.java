package dev.forkline.core.shard.reads;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The attempts at one read that are open or hold a result, and which of them can still count. */
final class ReadAttempts {
  private final List<ReadAttempt> all = new ArrayList<>(1);
  private int tries;

  /** Whether the tries are counted on from an earlier leader's, and so hold the adopted ones. */
  private boolean countsOn;

  private long freshFrom = Long.MIN_VALUE;
  private long adoptsFrom = Long.MAX_VALUE;
  private long keptFrom = Long.MAX_VALUE;

  List<ReadAttempt> all() {
    return all;
  }

  void add(ReadAttempt attempt) {
    for (ReadAttempt other : all) {
      if (other.isAtTool()) {
        other.doubled = true;
        attempt.doubled = true;
      }
    }
    all.add(attempt);
    keepIfAdopted(attempt);
    tries += countsOn && attempt.kind == ReadAttempt.Kind.ADOPTED ? 0 : 1;
  }

  void remove(ReadAttempt failed) {
    all.remove(failed);
  }

  int tries() {
    return tries;
  }

  /** Counts tries that were made under another name, or in another shard. */
  void countAtLeast(int made) {
    tries = Math.max(tries, made);
  }

  /** Counts on from an earlier leader's tries. */
  void inherit(int logged) {
    countAtLeast(logged);
    countsOn = true;
  }

  /** Lets the adopted attempts from this time on count. Returns whether there is one. */
  boolean keepAdopted(long sentFrom) {
    adoptsFrom = sentFrom;
    all.forEach(this::keepIfAdopted);
    return keptFrom != Long.MAX_VALUE;
  }

  private void keepIfAdopted(ReadAttempt attempt) {
    if (attempt.kind == ReadAttempt.Kind.ADOPTED && attempt.sentAt >= adoptsFrom) {
      keptFrom = Math.min(keptFrom, attempt.sentAt);
      freshFrom = Math.min(freshFrom, keptFrom);
    }
  }

  /** Only those that were sent from this time on can count, and the adopted ones that are kept. */
  void requireFreshFrom(long time) {
    freshFrom = Math.min(time, keptFrom);
  }

  long freshFrom() {
    return freshFrom;
  }

  boolean isFresh(ReadAttempt attempt) {
    return attempt.sentAt >= freshFrom;
  }

  private boolean isAwaited(ReadAttempt attempt) {
    return attempt.isAtTool() && isFresh(attempt);
  }

  int awaited() {
    int count = 0;
    for (ReadAttempt attempt : all) {
      count += isAwaited(attempt) ? 1 : 0;
    }
    return count;
  }

  @Nullable ReadAttempt firstAwaited() {
    for (ReadAttempt attempt : all) {
      if (isAwaited(attempt)) {
        return attempt;
      }
    }
    return null;
  }

  /** When all the awaited ones are so overdue that their server may have dropped them. */
  long lostAt() {
    long at = 0;
    for (ReadAttempt attempt : all) {
      if (isAwaited(attempt)) {
        at = Math.max(at, attempt.permit == null ? Long.MAX_VALUE : attempt.permit.lostAt());
      }
    }
    return at == 0 ? Long.MAX_VALUE : at;
  }
}
