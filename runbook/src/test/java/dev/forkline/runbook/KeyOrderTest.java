package dev.forkline.runbook;

import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.KnownBug;
import org.junit.jupiter.api.Test;

class KeyOrderTest {
  @Test
  @KnownBug("H12")
  void anObjectIsSentWithItsKeysAsTheyWereWritten() {
    Runbook runbook =
        runbook("steps: [{id: a, tool: logs, args: {sort: {time: desc, host: asc}}}]");

    var calls = (Demand.Calls) runbook.steps().getFirst().evaluate(scope(runbook, "{}"));

    assertThat(calls.args()).hasToString("{\"sort\":{\"time\":\"desc\",\"host\":\"asc\"}}");
  }
}
