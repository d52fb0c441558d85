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
  private boolean answering;

  void answered(long tookMillis, Quota quota) {
    answering = tookMillis < quota.nearTimeoutMillis();
    earn(answering ? QUICK_EARNS : SLOW_EARNS);
  }

  void unanswered() {
    answering = false;
  }

  /** A read that has not {@code rested} goes only if the tool's latest answer was a quick one. */
  boolean spend(boolean rested, long now) {
    earn(Math.max(0, now - spentAt) / MILLIS_PER_RETRY);
    spentAt = Math.max(spentAt, now);
    if (balance < 1 || !(rested || answering)) {
      return false;
    }
    balance--;
    return true;
  }

  private void earn(double retries) {
    balance = Math.min(MOST, balance + retries);
  }
}
