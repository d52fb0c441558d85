package dev.forkline.core.speculation;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/** When a hedge is sent. A tool may gain from one of these and not from the others. */
@Since(Formats.SECOND)
enum HedgeTime {
  /** With the first attempt, or soon after. It pays where a call's time is largely chance. */
  AT_START,

  /** Once the first attempt is {@linkplain Latency#lateMillis late}. It pays where some stall. */
  LATE,

  /** At twice that. It pays where stalls are rarer than calls that are simply slow. */
  VERY_LATE
}
