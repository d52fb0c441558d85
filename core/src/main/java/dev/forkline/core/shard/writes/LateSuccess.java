package dev.forkline.core.shard.writes;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * A shared write's success whose report may have been long on its way. It is kept out of the log
 * until it is dated, since its key's window runs from the reply.
 *
 * <p>A report's age leaves out its time in a socket, so it gives only a moment by which the reply
 * had come. The worker is therefore asked again, and the earliest moment counts. No two clocks are
 * compared, so one that is wrong or has stood still can only leave that moment later.
 */
final class LateSuccess {
  /** Dates that differ by no more count as the same. */
  private static final long CLOSE_MILLIS = 200;

  private static final long ANSWER_MILLIS = 500;

  /** Reports that have waited in one socket are read within this time of each other. */
  private static final long BURST_MILLIS = 20;

  final FromWorker.WriteEnded report;
  final Runnable acknowledge;
  private final long notBefore;
  private final long givenUpAt;
  private long repliedBy;
  private long dueAt;

  private LateSuccess(FromWorker.WriteEnded report, Runnable acknowledge, long sentAt, long now) {
    this.report = report;
    this.acknowledge = acknowledge;
    notBefore = sentAt + report.tookMillis();
    repliedBy = now - requireNonNull(report.ageMillis());
    givenUpAt = now + ANSWER_MILLIS;
    dueAt = givenUpAt;
  }

  /** Null unless it is a success that is dated well after its release and its tool's time. */
  static @Nullable LateSuccess of(
      FromWorker.WriteEnded report, Runnable acknowledge, long sentAt, long now) {
    LateSuccess late = isDated(report) ? new LateSuccess(report, acknowledge, sentAt, now) : null;
    return late == null || late.isExplained() ? null : late;
  }

  private static boolean isDated(FromWorker.WriteEnded report) {
    return report.outcome() instanceof Outcome.Succeeded && report.ageMillis() != null;
  }

  private boolean isExplained() {
    return repliedBy - notBefore <= CLOSE_MILLIS;
  }

  /** Returns false if that report is about something else. */
  boolean hear(FromWorker.WriteEnded again, long now) {
    if (!isDated(again) || !again.call().equals(report.call())) {
      return false;
    }
    long by = now - requireNonNull(again.ageMillis());
    boolean agrees = Math.abs(by - repliedBy) <= CLOSE_MILLIS;
    repliedBy = Math.clamp(by, notBefore, repliedBy);
    dueAt = isExplained() ? now : agrees ? Math.min(now + BURST_MILLIS, givenUpAt) : givenUpAt;
    return true;
  }

  /** When to wait no longer for a better date. */
  long dueAt() {
    return dueAt;
  }

  long ageAt(long now) {
    return now - repliedBy;
  }
}
