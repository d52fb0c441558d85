package dev.forkline.core.shard.copies;

import dev.forkline.core.protocol.CopyMessage.Failure;
import dev.forkline.core.protocol.CopyMessage.Reason;
import dev.forkline.core.protocol.Outcome;
import java.util.Arrays;

/**
 * A leader's latest ended attempts. Every read passes through here, so they are kept in a ring of
 * plain numbers, which makes no garbage.
 */
final class EndedCopies {
  /** Seconds of them at a leader's highest rate. A failure that is older costs one more try. */
  static final int MOST = 8_192;

  private static final int REQUEST = 0;
  private static final int SENT_AT = 1;
  private static final int ENDED_AT = 2;
  private static final int WORKFLOW_AND_REASON = 3;
  private static final int STATUS_AND_WORDS = 4;
  private static final int FIELDS = 5;

  private long[] ring = new long[16 * FIELDS];
  private long count;

  /** Of those that ended before this time, some are not here. */
  private long wholeFrom = Long.MIN_VALUE;

  /** How many there have ever been. */
  long count() {
    return count;
  }

  void add(Copy copy, Outcome outcome, long now) {
    int at = indexOf(count);
    if (count >= MOST) {
      lackThoseBefore(ring[at + ENDED_AT] + 1);
    } else if (at == ring.length) {
      ring = Arrays.copyOf(ring, 2 * at);
    }
    count++;
    ring[at + REQUEST] = copy.request;
    ring[at + SENT_AT] = copy.sentAt;
    ring[at + ENDED_AT] = now;
    ring[at + WORKFLOW_AND_REASON] = pair(copy.workflow, Copy.distanceOf(copy.reason));
    ring[at + STATUS_AND_WORDS] = pair(Hashes.ofStatus(outcome), Hashes.ofWords(outcome));
  }

  void lackThoseBefore(long time) {
    wholeFrom = Math.max(wholeFrom, time);
  }

  boolean isWholeSince(long time) {
    return time >= wholeFrom;
  }

  /** Whether one may have caused a failure, of those from this number and this time on. */
  boolean hasCause(Failure failure, long firstNumber, long since, long skewMillis) {
    for (long number = count - 1; number >= Math.max(firstNumber, count - MOST); number--) {
      int at = indexOf(number);
      if (ring[at + ENDED_AT] < since) {
        break;
      }
      if (isCopy(at, failure) && mayHaveCaused(at, failure, skewMillis)) {
        return true;
      }
    }
    return false;
  }

  private boolean isCopy(int at, Failure failure) {
    long request = ring[at + REQUEST];
    return request == failure.request() || request == Hashes.withAnyArgs(failure.request());
  }

  private boolean isExtra(int at) {
    return (int) ring[at + WORKFLOW_AND_REASON] == Copy.distanceOf(Reason.EXTRA);
  }

  /**
   * A copy that failed in the same way was not running. Attempts in their turns are compared
   * loosely, or two could excuse each other for ever. Extra ones stop at the first question.
   */
  private boolean mayHaveCaused(int at, Failure failure, long skewMillis) {
    long whose = ring[at + WORKFLOW_AND_REASON];
    long ending = ring[at + STATUS_AND_WORDS];
    if (isExtra(at)) {
      return ending != pair(failure.status(), failure.words())
          || ring[at + SENT_AT] - skewMillis < failure.freshFrom();
    }
    return Copy.counts(first(whose), (int) whose, failure) && first(ending) != failure.status();
  }

  private static int indexOf(long number) {
    return (int) (number % MOST) * FIELDS;
  }

  private static long pair(int first, int second) {
    return (long) first << 32 | Integer.toUnsignedLong(second);
  }

  private static int first(long pair) {
    return (int) (pair >> 32);
  }
}
