package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Priority;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

class StepOrderTest {
  private final Site site = new Site(1, "'max_concurrency':1", 1);

  private CallGate.Permit ask(int step, long startedAt) {
    var target =
        new CallGate.Target(
            "default",
            "triage",
            site.tool,
            Json.NULL,
            Priority.NORMAL,
            Long.MAX_VALUE,
            step,
            Long.MAX_VALUE);
    return site.leaderOf(0).guard.confirmed(target, startedAt, () -> {}, site.now);
  }

  @Test
  void aWorkflowsEarlierStepPassesItsQueuedEarlyReads() {
    site.latency = _ -> 2_000;
    site.confirmed(0, "cart");
    site.run(1_000);
    CallGate.Permit early = ask(3, site.now);
    CallGate.Permit inTurn = ask(1, site.now);

    site.run(2_000);

    assertThat(inTurn.isGranted()).isTrue();
    assertThat(early.isGranted()).isFalse();
  }
}
