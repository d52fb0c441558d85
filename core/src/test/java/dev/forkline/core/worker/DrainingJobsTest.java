package dev.forkline.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

class DrainingJobsTest {
  @Test
  void aDrainGivesJobsAWhileAndThenStopsThemWithNoFailure() {
    var workflow = new WorkflowKey("default", "w");
    var call =
        new ToolCall(new CallId(0, 1, 1), workflow, "a", Json.NULL, Json.NULL, false, null, null);
    var version = new Version(workflow, "n", 0, 0, "t", Json.NULL, -1);
    var desk = new Desk();
    desk.on(new DeskEvent.Ordered("c0", new ToWorker.Read(call, version)), 0);
    desk.on(new DeskEvent.DrainBegan(), 0);

    assertThat(desk.on(new DeskEvent.TimePassed(), Desk.DRAIN_JOBS_MILLIS - 1)).isEmpty();
    assertThat(desk.on(new DeskEvent.TimePassed(), desk.nextWakeAt()))
        .containsExactly(new DeskEffect.StopJob(call.id(), new Outcome.NotSent()));
    assertThat(desk.isSettled()).isFalse();
  }
}
