package dev.forkline.core.speculation;

import java.util.List;

/**
 * A fork that has no result yet, and that nothing forbids to start.
 *
 * @param premises the fork's own, and that the barriers before it are skipped
 * @param calls those of its calls that have started
 */
record Candidate(ForkLevel level, Fork fork, Premises premises, List<Outlook.Call> calls) {
  double odds() {
    return premises.odds();
  }

  int unstarted() {
    return fork.prospect().items().size() - calls.size();
  }

  long elapsedMillis(long now) {
    return calls.isEmpty() ? 0 : now - calls.getFirst().sentAt();
  }

  /** Whether it is its step's likeliest fork, and so the one that stands for it in the futures. */
  boolean leads() {
    return fork.prospect().equals(level.forks.getFirst().prospect());
  }

  /** Whether the step will more likely go some other way. */
  boolean isOutsider() {
    return !leads() || (level.skipped != null && level.skipped.odds() > odds());
  }
}
