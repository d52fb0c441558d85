package dev.forkline.faults.check;

import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Tool;
import java.util.List;

/**
 * A 429 is waited out, by a new leader too, unless it may never have been heard. Of reads, only
 * serial ones are judged: a hedge or a guess may have been on its way already.
 */
record RetryAfterRule(History history, Cohort cohort, List<Fault> faults) {
  private static final long RETRY_AFTER_MICROS = 998_000;

  void check() {
    for (Call refused : history.calls()) {
      boolean writes = Tool.named(refused.tool()).writes();
      if (refused.status() == 429 && (writes || isSerial(refused))) {
        history.calls(refused.step()).stream()
            .filter(call -> call.arrived() > refused.arrived())
            .filter(call -> call.body().equals(refused.body()))
            .findFirst()
            .ifPresent(retry -> check(refused, retry, writes));
      }
    }
  }

  private boolean isSerial(Call read) {
    return history.mode().equals("serial") && !read.speculative();
  }

  private void check(Call refused, Call retry, boolean writes) {
    var during =
        faults.stream().filter(it -> it.overlaps(refused.arrived(), retry.arrived())).toList();
    if (!(writes ? excusesAWrite(during, retry) : excusesARead(during))) {
      history.check(
          Rule.RETRY_AFTER,
          retry.arrived() - refused.replied() >= RETRY_AFTER_MICROS,
          refused,
          retry);
    }
  }

  /** A write is sent again with its 429 unheard only if its tool deduplicates, or on a resolve. */
  private boolean excusesAWrite(List<Fault> during, Call retry) {
    boolean mayBeBlind =
        Tool.named(retry.tool()).deduplicates()
            || cohort.resolves(history.id(), retry.step(), "not_applied").stream()
                .anyMatch(resolve -> resolve.asked() < retry.arrived());
    return mayBeBlind && during.stream().anyMatch(it -> it.losesWorkers() || it.slowsTools());
  }

  /** Unlike a write, a read is sent again when its worker is out of reach. */
  private static boolean excusesARead(List<Fault> during) {
    return during.stream().anyMatch(Fault::delaysCalls);
  }
}
