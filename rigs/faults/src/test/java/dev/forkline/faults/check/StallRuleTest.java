package dev.forkline.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.Wait;
import java.util.List;
import org.junit.jupiter.api.Test;

class StallRuleTest {
  @Test
  void aLongWaitIsAViolationUnlessNoMajorityWasWell() {
    assertThat(violations("LINK_PARTITION", 4_900_000)).isZero();
    assertThat(violations("LINK_PARTITION", 5_100_000)).isOne();
    assertThat(violations("KILL_ALL", 20_000_000)).isZero();
  }

  private static long violations(String kind, long waitMicros) {
    var fault = new Fault(kind, "c0", 0, 30_000_000, false, true);
    return new Checker(List.of(fault, new Wait("tick", 1_000, 1_000 + waitMicros)))
        .verdict()
        .violations(Rule.NO_STALL);
  }
}
