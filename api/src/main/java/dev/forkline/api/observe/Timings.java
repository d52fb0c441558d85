package dev.forkline.api.observe;

import dev.forkline.core.state.StepRecord;

/** Splits a committed step's time into its parts. */
public final class Timings {
  private Timings() {}

  /** From its turn until its call was sent; none for a call made early. */
  public static long queueMillis(StepRecord.Timing timing) {
    return Math.max(0, timing.sentAt() - timing.dueAt());
  }

  /** The time for which the step had a call open. A read's items overlap, and a write's do not. */
  public static long openMillis(StepRecord.Timing timing) {
    return Math.min(timing.toolMillis(), Math.max(0, timing.repliedAt() - timing.sentAt()));
  }

  /** From its turn to its end, the time with no call open: queues, pauses, holds and people. */
  public static long idleMillis(StepRecord.Timing timing) {
    return Math.max(
        0, timing.confirmedAt() - timing.dueAt() - (openMillis(timing) - savedMillis(timing)));
  }

  /** The tool's time before the step's turn, which a serial run would have had to wait out. */
  public static long savedMillis(StepRecord.Timing timing) {
    return Math.max(0, Math.min(timing.repliedAt(), timing.dueAt()) - timing.sentAt());
  }
}
