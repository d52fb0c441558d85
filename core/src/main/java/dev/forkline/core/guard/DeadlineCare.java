package dev.forkline.core.guard;

import dev.forkline.core.guard.servers.ServerGate;
import dev.forkline.core.port.Catalog;
import dev.forkline.runbook.Tool;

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
  boolean forbidsExtraCall(String namespace, Tool tool, ServerPath route) {
    Quota quota = Quota.of(tool);
    long heldMillis =
        Math.max(
            quota.concurrency() > 0 ? tool.timeoutMillis() : 0,
            quota.rate() > 0 ? quota.millisToEarn(Math.ceil(EXTRA_TOKENS * quota.burst())) : 0);
    return (heldMillis > 0
            && heldMillis
                > catalog.shortestDeadlineMillis(namespace, tool.name()) / PARTS_OF_A_DEADLINE)
        || (route.serverLimit() > 0
            && tool.timeoutMillis()
                > catalog.shortestDeadlineAt(route.server().name()) / PARTS_OF_A_DEADLINE);
  }

  /**
   * Whether a call that this one keeps out of a full server can wait for it to end: within the time
   * for which its failures are excused, and a small part of its deadline.
   */
  boolean canBeWaitedOut(String namespace, Tool tool, ServerPath route) {
    return tool.timeoutMillis() <= ServerGate.AFTERMATH_MILLIS
        && tool.timeoutMillis()
            <= catalog.shortestDeadlineAt(namespace, route.server().name()) / PARTS_OF_A_DEADLINE;
  }
}
