package dev.forkline.core.guard.servers;

import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;

/** What a call stands to lose at a server that guesses have filled. */
public enum LossAtStake {
  /** Only time: it is retried until they have left. */
  NONE,
  /** A write that any failure but a clean refusal leaves in doubt. */
  DOUBT,
  /** A write whose retries may end before they have left. */
  RETRIES;

  private static final long AMPLE_RETRY_MILLIS = 60_000;

  public static LossAtStake of(Tool tool) {
    if (tool.effect() != ToolEffect.WRITE) {
      return NONE;
    }
    long resends = tool.deduplicatesMillis();
    if (tool.retryForMillis() < AMPLE_RETRY_MILLIS) {
      return RETRIES;
    }
    return resends < AMPLE_RETRY_MILLIS ? DOUBT : NONE;
  }
}
