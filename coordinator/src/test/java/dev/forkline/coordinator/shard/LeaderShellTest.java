package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.shard.Event;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

class LeaderShellTest {
  @Test
  void aWritesReportGrowsOlderInTheMailbox() throws InterruptedException {
    var write = new WriteId(new WorkflowKey("default", "a"), "nonce", "page", 0);
    var paged = new Outcome.Succeeded(Json.NULL, null);
    var report = new FromWorker.WriteEnded(new CallId(0, 1, 1), write, paged, 1, 1000L);
    var waiting = LeaderShell.ageing(new Event.Reported(new WorkerId("w0", "first"), report));

    Thread.sleep(30);

    var handled = (FromWorker.WriteEnded) ((Event.Reported) waiting.get()).message();
    assertThat(handled.ageMillis()).isGreaterThan(1020);
  }
}
