package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Priority;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A tool answers 429 to every call of one old workflow, and would take any other's. */
class RefusedWorkflowTest {
  private static final Tool PAGER =
      Tool.of(
          Json.parse(
              """
              {"kind": "tool", "name": "page", "effect": "write", "url": "http://127.0.0.1/p"}"""));

  private final Site site = new Site(3, "", 1);
  private final List<CallGate.Permit> refused = new ArrayList<>();

  @Test
  void aYoungerWorkflowStillGetsAPlace() {
    for (int item = 0; item < 30; item++) {
      refused.add(ask(0));
    }
    refuseFor(10_000);

    CallGate.Permit younger = ask(site.now);
    assertThat(younger.isGranted()).isFalse();

    refuseFor(2_000);
    assertThat(younger.isGranted()).isTrue();
  }

  private void refuseFor(long millis) {
    for (long end = site.now + millis; site.now < end; site.run(10)) {
      for (int item = 0; item < refused.size(); item++) {
        if (refused.get(item).isGranted()) {
          refused.get(item).end(site.refusal, 1, site.now);
          refused.set(item, ask(0));
        }
      }
    }
  }

  private CallGate.Permit ask(long startedAt) {
    var target =
        new CallGate.Target("default", "triage", PAGER, Json.NULL, Priority.NORMAL, Long.MAX_VALUE);
    return site.leaderOf(0).guard.confirmed(target, startedAt, () -> {}, site.now);
  }
}
