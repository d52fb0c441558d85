package dev.forkline.api.observe;

import dev.forkline.core.state.StepRecord;

/** Splits a committed step's time into its parts. */
public final class Timings {
  private Timings() {}

  /** From its turn until its call was sent; none for a call made early. */
  public static long queueMillis(StepRecord.Timing timing) {
    return Math.max(0, timing.sentAt() - timing.turnAt());
  }

  public static long toolMillis(StepRecord.Timing timing) {
    return Math.max(0, timing.repliedAt() - timing.sentAt());
  }

  /** The tool's time before the step's turn, which a serial run would have had to wait out. */
  public static long savedMillis(StepRecord.Timing timing) {
    return Math.max(0, Math.min(timing.repliedAt(), timing.turnAt()) - timing.sentAt());
  }
}
