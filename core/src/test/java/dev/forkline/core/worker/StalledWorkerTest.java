package dev.forkline.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

class StalledWorkerTest {
  private static final WorkflowKey WORKFLOW = new WorkflowKey("default", "inc-1");
  private static final CallId CALL = new CallId(3, 1, 1);

  @Test
  void aPauseOfTheWorkerIsNoPartOfAStepsTimeout() {
    var desk = new Desk();
    var call =
        new ToolCall(
            CALL, WORKFLOW, "logs", Json.NULL, Json.NULL, false, null, null, 500L, null, null, null,
            null);
    var version = new Version(WORKFLOW, "n", 0, 0, "t", Json.NULL, -1);
    var reply = new Outcome.Succeeded(Json.NULL, null);
    desk.on(new DeskEvent.Ordered("c0", new ToWorker.Read(call, version)), 0);

    desk.on(new DeskEvent.Stalled(1_100), 1_150);

    assertThat(desk.on(new DeskEvent.TimePassed(), 1_150))
        .doesNotContain(new DeskEffect.Tell("c0", new FromWorker.ReadOverdue(CALL)));
    assertThat(desk.on(new DeskEvent.CallEnded(CALL, reply), 1_160))
        .containsExactly(new DeskEffect.Tell("c0", new FromWorker.ReadEnded(CALL, reply, 60)));
  }
}
