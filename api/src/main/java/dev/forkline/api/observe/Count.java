package dev.forkline.api.observe;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/** What is counted for each runbook and each tool. */
enum Count {
  COMPLETED,
  FAILED,
  CANCELLED,
  DOUBTS,
  FAILED_STEPS,
  CALLS,
  GUESSED_CALLS,
  WASTED_CALLS,
  WAIT_MILLIS,
  SAVED_MILLIS,
  TOOL_MILLIS,
  @Since(Formats.SECOND)
  SAVED_BY_GUESSING_MILLIS
}
