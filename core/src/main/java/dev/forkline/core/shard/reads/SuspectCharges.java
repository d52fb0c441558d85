package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.shard.copies.CopyInquiry;
import dev.forkline.core.shard.copies.CopyInquiry.Verdict;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.runbook.tool.CallLimits;
import org.jspecify.annotations.Nullable;

/**
 * What one read's refusals have cost its retries, until the shards have said whether a copy of its
 * request can have caused them. They are asked while the retries go on, so that they still
 * remember, and so that "cannot tell" gives back little. See journal/asking-about-copies.md.
 */
final class SuspectCharges {
  /**
   * Questions leave at multiples of this, after at least as long. So a passing failure costs none,
   * and those of a storm share their messages.
   */
  private static final long ASK_EVERY_MILLIS = 200;

  /** Refusals in a row, with the first one's outcome, and the time of all and of their pauses. */
  private record Charge(ReadAttempt first, Outcome outcome, long millis) {}

  private final WorkflowReads reads;
  private final ReadRetries retries;
  private final CallLimits limits;
  private final CopyInquiry inquiry;

  /** How much more it may give back, so that later steps have their time. */
  private long patienceMillis;

  private long givenMillis;
  private long addedAt;
  private @Nullable Charge asked;
  private @Nullable Charge unasked;
  private long askAt = Alarms.NEVER;

  SuspectCharges(WorkflowReads reads, ReadRetries retries, CallLimits limits, long patienceMillis) {
    this.reads = reads;
    this.retries = retries;
    this.limits = limits;
    this.patienceMillis = patienceMillis;
    inquiry = reads.inquiry();
  }

  void add(ReadAttempt refused, Outcome outcome, long millis, long now) {
    addedAt = now;
    if (unasked == null) {
      unasked = new Charge(refused, outcome, millis);
      askAt = Math.ceilDiv(now, ASK_EVERY_MILLIS) * ASK_EVERY_MILLIS + ASK_EVERY_MILLIS;
    } else {
      unasked = new Charge(unasked.first, unasked.outcome, unasked.millis + millis);
    }
  }

  /** What it may yet give back. */
  long millis() {
    return Math.min(patienceMillis, millisOf(asked) + millisOf(unasked));
  }

  /** The same, if it already knows of a copy. */
  long likelyMillis() {
    return asked != null && inquiry.hasSeenOneOpen() ? millis() : 0;
  }

  /** When the latest pause began. */
  long addedAt() {
    return addedAt;
  }

  long givenMillis() {
    return givenMillis;
  }

  /** Asks or settles, as far as it can now. With {@code urgent}, the read is about to fail. */
  void advance(boolean urgent, long now) {
    if (asked != null) {
      settle(now);
    }
    if (asked == null && unasked != null && millis() > 0 && (urgent || now >= askAt)) {
      asked = unasked;
      unasked = null;
      ReadAttempt first = asked.first;
      inquiry.askFrom(
          first.copy, first.sentAt, asked.outcome, first.call.version(), limits, first.freshFrom());
      settle(now);
    }
    if (millis() > 0) {
      reads.wakeAt(asked == null ? askAt : now + Backoff.RECHECK_MILLIS);
    }
  }

  private void settle(long now) {
    Verdict verdict = inquiry.judge();
    if (verdict instanceof Verdict.SendAgain) {
      // The later ones too may have met that copy.
      long millis = millis();
      patienceMillis -= millis;
      givenMillis += millis;
      retries.giveBack(millis, !inquiry.mayHaveOneRunning(), now);
      unasked = null;
    }
    asked = verdict instanceof Verdict.Wait ? asked : null;
  }

  private static long millisOf(@Nullable Charge charge) {
    return charge == null ? 0 : charge.millis;
  }

  void close() {
    inquiry.close();
  }
}
