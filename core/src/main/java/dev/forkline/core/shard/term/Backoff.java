package dev.forkline.core.shard.term;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.tool.Tool;

/** How long to pause before a retry. */
public final class Backoff {
  /** When to look again for a worker, or at an operator's hold. */
  public static final long RECHECK_MILLIS = 200;

  /** The same for a pool's worker. All of a customer's workflows may wait for one, for long. */
  public static final long POOL_RECHECK_MILLIS = 500;

  private static final int PARTS_OF_A_DEADLINE = 10;

  private static final long FIRST_MILLIS = 100;
  private static final long LONGEST_MILLIS = 10_000;

  private Backoff() {}

  /** Why a call has failed unsent. */
  public static String noWorkerFor(Tool tool) {
    return "pool " + tool.pool() + " has no worker, and its retry_for is over";
  }

  /**
   * What so many failures count for, if the last had this outcome. A tool that says only "too many"
   * gets one quick retry, and then pauses that grow twice as fast: see
   * journal/no-invented-queue.md.
   */
  public static int weigh(int failures, Outcome last) {
    boolean full =
        last instanceof Outcome.NotApplied(_, long pauseMillis, boolean throttled)
            && throttled
            && pauseMillis == 0;
    return full ? Math.max(failures, 2 * failures - 1) : failures;
  }

  /**
   * When to retry after the given number of failures, or {@link Alarms#NEVER} if that would be
   * after {@code until}. The failed call's name spreads out calls that failed together.
   */
  public static long retryAt(
      CallId failed, int failures, long retryAfterMillis, long now, long until) {
    if (now >= until || retryAfterMillis > until - now) {
      return Alarms.NEVER;
    }
    long ceiling = Math.min(LONGEST_MILLIS, FIRST_MILLIS << Math.min(failures, 10));
    return Math.min(until, now + Math.max(spread(failed, ceiling), retryAfterMillis));
  }

  /**
   * How long a read leaves a struggling tool alone after so many time-outs. The tool may still be
   * working on each of those attempts, so each but the first adds one to two time-outs. Reads that
   * are stuck thus ask less and less of a server, however many tools and namespaces they belong to.
   */
  public static long restMillis(CallId failed, int timeouts, long timeoutMillis) {
    return spread(failed, 2L * (timeouts - 1) * timeoutMillis);
  }

  /** The end of a wait that must leave most of the time to a deadline, if there is one. */
  public static long patientUntil(long from, long deadline) {
    return deadline == Alarms.NEVER ? deadline : from + (deadline - from) / PARTS_OF_A_DEADLINE;
  }

  private static long spread(CallId failed, long ceiling) {
    long chance = ((failed.number() + failed.shard()) * 0x9E3779B97F4A7C15L) >>> 33;
    return ceiling / 2 + chance % Math.max(1, ceiling / 2);
  }
}
