package dev.forkline.faults.check;

import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Hold;
import dev.forkline.faults.record.Rule;
import java.util.List;
import java.util.Set;

/**
 * Promise 2: only an attempt that was on its way when a hold was answered arrives during the hold.
 * That goes for every call, be it a step's, a notice or a resend.
 */
record HoldRules(History history, SerialRun run, List<Hold> holds, List<Fault> faults) {
  /** From a leader, through a worker, to the tool. */
  private static final long WAY_MICROS = 1_000_000;

  /** A worker sends within this or never, and a busy machine may take that long with no fault. */
  private static final long SEND_MICROS = 4_000_000;

  void check() {
    history.calls().forEach(this::checkWasOnItsWay);
    for (Turn turn : run.own()) {
      long releasable = turn.came();
      for (Call attempt : history.calls(turn.step().id())) {
        checkWasReleasable(attempt, releasable);
        if (attempt.status() == 429) {
          releasable = attempt.replied();
        }
      }
    }
  }

  /** A stalled log is no excuse: an intent that commits during the hold must not leave. */
  void checkWasOnItsWay(Call attempt) {
    for (Hold hold : holds) {
      if (hold.covers(attempt.tool(), attempt.arrived())) {
        history.check(
            Rule.HOLD_STOPS_WRITES,
            attempt.arrived() - hold.began()
                <= Math.max(SEND_MICROS, WAY_MICROS + delayAfter(hold)),
            attempt,
            "arrived long after the answer to",
            hold);
      }
    }
  }

  private long delayAfter(Hold hold) {
    return faults.stream()
        .filter(fault -> fault.overlaps(hold.began(), hold.began() + WAY_MICROS))
        .mapToLong(HoldRules::delayBy)
        .max()
        .orElse(0);
  }

  /** Only attempts that were held up get longer than a worker has to send. */
  private static long delayBy(Fault fault) {
    if (Set.of("KILL_WORKER", "KILL_ALL", "LOSE_REGION").contains(fault.kind())) {
      return SEND_MICROS;
    }
    return fault.delaysCalls() ? 64_000_000 : 0;
  }

  private void checkWasReleasable(Call attempt, long releasable) {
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
