package dev.forkline.core.guard.servers;

/** Whether a server counts as one that drops calls in silence, going by one node's calls. */
final class DroppedCalls {
  /** For so long after an overdue call has failed, its server is taken to drop calls. */
  private static final long MILLIS = 120_000;

  /**
   * A busy server loses some overdue call by chance in any two minutes. So the mark also ends after
   * so many answers, unless this share of its latest overdue calls have failed.
   */
  private static final int CLEARING_ANSWERS = 5_000;

  private static final double TELLING_SHARE = 0.25;
  private static final int LATEST_OVERDUE = 32;

  private long until;
  private long answersSince;
  private double failedShare;

  void answered(boolean wasOverdue) {
    answersSince++;
    failedShare -= wasOverdue ? failedShare / LATEST_OVERDUE : 0;
  }

  void overdueOneFailed(long at) {
    until = Math.max(until, at + MILLIS);
    answersSince = 0;
    failedShare += (1 - failedShare) / LATEST_OVERDUE;
  }

  boolean isLikely(long now) {
    return now < until && (answersSince < CLEARING_ANSWERS || failedShare >= TELLING_SHARE);
  }
}
