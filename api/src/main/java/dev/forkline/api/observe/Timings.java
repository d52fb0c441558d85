package dev.forkline.api.observe;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.state.StepRecord;

/** Splits a committed step's time into its parts. */
public final class Timings {
  private Timings() {}

  /** From its turn until its call was sent; none for a call made early. */
  public static long queueMillis(StepRecord.Timing timing) {
    return Math.max(0, timing.sentAt() - timing.dueAt());
  }

  /** The time for which the step had a call open. Calls that overlap count once. */
  public static long openMillis(StepRecord.Timing timing) {
    long twice = timing.sums() == null ? 0 : overlapMillis(timing);
    return Math.min(timing.toolMillis() - twice, Math.max(0, timing.repliedAt() - timing.sentAt()));
  }

  /** From its turn to its end, the time with no call open: queues, pauses, holds and people. */
  public static long idleMillis(StepRecord.Timing timing) {
    return besideUsedCallsMillis(timing) - failedMillis(timing);
  }

  /** The time for which it had only a call open that then failed, and was made again. */
  public static long failedMillis(StepRecord.Timing timing) {
    return Math.min(timing.failedMillisOrZero(), besideUsedCallsMillis(timing));
  }

  private static long besideUsedCallsMillis(StepRecord.Timing timing) {
    return Math.max(
        0, timing.confirmedAt() - timing.dueAt() - (openMillis(timing) - timing.earlyMillis()));
  }

  /**
   * The tool's time before the step's turn or beside other writes, which a serial run waits out.
   */
  public static long savedMillis(StepRecord.Timing timing) {
    return timing.earlyMillis() + overlapMillis(timing);
  }

  private static long overlapMillis(StepRecord.Timing timing) {
    return requireNonNullElse(timing.overlapMillis(), 0L);
  }
}
