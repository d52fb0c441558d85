package dev.forkline.faults.check;

import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.Wait;
import java.util.List;
import java.util.Set;

/** One sick or dead minority, or one broken link, costs a shard a few seconds at most. */
record StallRule(List<Wait> waits, List<Fault> faults, Verdict verdict) {
  private static final long MAX_MICROS = 5_000_000;

  /** No majority is well, or the machine itself is starved. */
  private static final Set<String> EXCUSES =
      Set.of("KILL_ALL", "POWER_CUT", "FORGETFUL_MAJORITY", "SECOND_CRASH", Fault.SLOW_TOOLS);

  void check() {
    for (Wait wait : waits) {
      var during = faults.stream().filter(it -> it.overlaps(wait.began(), wait.ended())).toList();
      if (during.stream().noneMatch(fault -> EXCUSES.contains(fault.kind()))) {
        long micros = wait.ended() - wait.began();
        verdict.check(
            Rule.NO_STALL,
            micros <= MAX_MICROS,
            () ->
                "at %.1f s: %s took %.1f s, during %s"
                    .formatted(wait.began() / 1e6, wait.workflow(), micros / 1e6, during));
      }
    }
  }
}
