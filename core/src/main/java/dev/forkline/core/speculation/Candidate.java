package dev.forkline.core.speculation;

import dev.forkline.runbook.model.Step;
import java.util.List;

/**
 * A fork that has no result yet, and that nothing forbids to start.
 *
 * @param path the fork's own guesses, and that the barriers before it are skipped
 * @param odds that path's, which are 1 only if it is sure
 * @param leads whether it is its step's likeliest fork, which stands for it in the futures
 * @param calls those of its calls that have started
 */
record Candidate(
    ForkLevel level,
    Prospect prospect,
    int path,
    double odds,
    boolean leads,
    List<Outlook.Call> calls) {
  Step step() {
    return prospect.step;
  }

  boolean isSure() {
    return odds == 1;
  }

  int unstarted() {
    return prospect.itemCount - calls.size();
  }

  long elapsedMillis(long now) {
    return calls.isEmpty() ? 0 : now - calls.getFirst().sentAt();
  }

  /** Whether the step will more likely go some other way. */
  boolean isOutsider() {
    return !leads || 1 - level.mayRunOdds > odds;
  }
}
