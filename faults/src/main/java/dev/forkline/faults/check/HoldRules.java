package dev.forkline.faults.check;

import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Hold;
import dev.forkline.faults.record.Rule;
import java.util.List;

/** Promise 2: an attempt that could first be released during a hold arrives after the hold. */
record HoldRules(History history, SerialRun run, List<Hold> holds) {
  void check() {
    for (Turn turn : run.own()) {
      long releasable = turn.came();
      for (Call attempt : history.calls(turn.step().id())) {
        checkAttempt(attempt, releasable);
        if (attempt.status() == 429) {
          releasable = attempt.replied();
        }
      }
    }
  }

  private void checkAttempt(Call attempt, long releasable) {
    for (Hold hold : holds) {
      if (hold.covers(attempt.tool(), releasable) && attempt.arrived() >= releasable) {
        history.check(
            Rule.HOLD_STOPS_WRITES,
            attempt.arrived() >= hold.ended(),
            attempt,
            "could not be released before",
            releasable,
            "in",
            hold);
      }
    }
  }
}
