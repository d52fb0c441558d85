package dev.forkline.core.guard;

import dev.forkline.core.port.Catalog;
import dev.forkline.runbook.Tool;

/**
 * Keeps guesses from a declared limit that a deadline depends on. A guess cannot be taken back, and
 * a deadline runs on while its workflow waits for the place or the token.
 */
record DeadlineCare(Catalog catalog) {
  private static final int PARTS_OF_A_DEADLINE = 10;

  /** A guess leaves the bucket half full. */
  private static final double GUESSED_TOKENS = 0.5;

  /** Whether guesses at this tool could take more than a small part of the time to a deadline. */
  boolean forbidsGuess(String namespace, Tool tool, ServerPath route) {
    Quota quota = Quota.of(tool);
    long heldMillis =
        Math.max(
            quota.concurrency() > 0 ? tool.timeoutMillis() : 0,
            quota.rate() > 0 ? quota.millisToEarn(Math.ceil(GUESSED_TOKENS * quota.burst())) : 0);
    return (heldMillis > 0
            && heldMillis
                > catalog.shortestDeadlineMillis(namespace, tool.name()) / PARTS_OF_A_DEADLINE)
        || (route.serverLimit() > 0
            && tool.timeoutMillis()
                > catalog.shortestDeadlineAt(route.server().name()) / PARTS_OF_A_DEADLINE);
  }
}
