package dev.forkline.core.guard;

/**
 * The reads that one node may send again after a time-out at one tool. A tool that queues goes on
 * working for callers who have left, so their retries alone can keep every call past its time-out.
 */
final class RetryBudget {
  private static final double MOST = 50;

  /** A tool that answers nothing is still tried this often. */
  private static final double MILLIS_PER_RETRY = 2_000;

  /** While answers are quick, a backlog returns twice as fast with each round of calls. */
  private static final double QUICK_EARNS = 2;

  private static final double SLOW_EARNS = 0.5;

  private double balance = MOST;
  private long spentAt;

  void answered(long tookMillis, Quota quota) {
    earn(tookMillis < quota.nearTimeoutMillis() ? QUICK_EARNS : SLOW_EARNS);
  }

  boolean spend(long now) {
    earn(Math.max(0, now - spentAt) / MILLIS_PER_RETRY);
    spentAt = Math.max(spentAt, now);
    if (balance < 1) {
      return false;
    }
    balance--;
    return true;
  }

  private void earn(double retries) {
    balance = Math.min(MOST, balance + retries);
  }
}
