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
    var state = new WorkerState();
    state.on(new WorkerEvent.Ordered("c0", new ToWorker.Read(call, version)), 0);
    state.on(new WorkerEvent.DrainBegan(), 0);

    assertThat(state.on(new WorkerEvent.TimePassed(), WorkerState.DRAIN_JOBS_MILLIS - 1)).isEmpty();
    assertThat(state.on(new WorkerEvent.TimePassed(), state.nextWakeAt()))
        .containsExactly(new WorkerEffect.StopJob(call.id(), new Outcome.NotSent()));
    assertThat(state.isSettled()).isFalse();
  }
}
