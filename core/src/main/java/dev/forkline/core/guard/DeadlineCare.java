package dev.forkline.core.guard;

import dev.forkline.core.guard.servers.ServerGate;
import dev.forkline.core.port.Catalog;

/**
 * Keeps extra calls from a declared limit that a deadline depends on. A call cannot be taken back,
 * and a deadline runs on while its workflow waits for the place or the token.
 */
record DeadlineCare(Catalog catalog) {
  private static final int PARTS_OF_A_DEADLINE = 10;

  /** An extra call leaves the bucket half full. */
  private static final double EXTRA_TOKENS = 0.5;

  /**
   * Whether extra calls at this tool could take more than a small part of the time to a deadline.
   */
  boolean forbidsExtraCall(CallGate.Target call, ServerPath route) {
    Quota quota = Quota.of(call.tool());
    long heldMillis =
        Math.max(
            quota.concurrency() > 0 ? call.timeoutMillis() : 0,
            quota.rate() > 0 ? quota.millisToEarn(Math.ceil(EXTRA_TOKENS * quota.burst())) : 0);
    return (heldMillis > 0
            && heldMillis
                > catalog.shortestDeadlineMillis(call.namespace(), call.tool().name())
                    / PARTS_OF_A_DEADLINE)
        || (route.serverLimit() > 0
            && call.timeoutMillis()
                > catalog.shortestDeadlineAt(route.server().name()) / PARTS_OF_A_DEADLINE);
  }

  /**
   * Whether a call that this one keeps out of a full server can wait for it to end: within the time
   * for which its failures are excused, and a small part of its deadline. A write with a deadline
   * waits for nothing.
   */
  boolean canBeWaitedOut(CallGate.Target call, ServerPath route) {
    return call.timeoutMillis() <= ServerGate.AFTERMATH_MILLIS
        && !catalog.hasWriteWithDeadlineAt(call.namespace(), route.server().name())
        && call.timeoutMillis()
            <= catalog.shortestDeadlineAt(call.namespace(), route.server().name())
                / PARTS_OF_A_DEADLINE;
  }
}
