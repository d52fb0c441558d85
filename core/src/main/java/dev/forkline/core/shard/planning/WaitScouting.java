package dev.forkline.core.shard.planning;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.runbook.model.Ordering;

/** Says when a workflow that rests needs its planner back, to send scouts. */
public final class WaitScouting {
  /** A planner holds the workflow's values, and an older scout would say little. */
  private static final long LAST_MILLIS = 30_000;

  private WaitScouting() {}

  /** Only a timer says when it will end, so any other rest gives {@link Alarms#NEVER}. */
  public static long beginsAt(Phase phase, Prefix prefix) {
    return phase instanceof Phase.Sleeping sleep
            && prefix.submission().mode() == Mode.SPECULATIVE
            && Ordering.holdsBackAChain(prefix::tool, prefix.runbook().steps(), prefix.next())
        ? sleep.until() - LAST_MILLIS
        : Alarms.NEVER;
  }
}
