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
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StalledWorkerTest {
  private static final WorkflowKey WORKFLOW = new WorkflowKey("default", "inc-1");
  private static final CallId CALL = new CallId(3, 1, 1);
  private static final Outcome REPLY = new Outcome.Succeeded(Json.NULL, null);

  private final WorkerState state = new WorkerState();

  private void order(CallId id, long now) {
    var call =
        new ToolCall(
            id, WORKFLOW, "logs", Json.NULL, Json.NULL, false, null, null, 500L, null, null, null,
            null);
    var version = new Version(WORKFLOW, "n", 0, 0, "t", Json.NULL, -1);
    state.on(new WorkerEvent.Ordered("c0", new ToWorker.Read(call, version)), now);
  }

  private void assertTook(long millis, long now) {
    assertThat(state.on(new WorkerEvent.CallEnded(CALL, REPLY), now))
        .containsExactly(
            new WorkerEffect.Tell("c0", new FromWorker.ReadEnded(CALL, REPLY, millis)));
  }

  /** If telling of a stall walked the open calls, it would make the worker late again, for good. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLateWorkerCatchesUpHoweverManyCallsAreOpen() {
    int calls = 50_000;
    int stalls = 1_000_000;
    for (int number = 1; number <= calls; number++) {
      order(new CallId(3, 1, number), 0);
    }

    for (int now = 1; now <= stalls; now++) {
      state.on(new WorkerEvent.Stalled(1), now);
    }

    assertTook(60, stalls + 60);
  }

  @Test
  void aStallCountsOnceDuringAWaitAndNotAtAllBeforeTheCall() {
    state.on(new WorkerEvent.Stalled(700), 700);
    order(CALL, 1_000);
    state.on(new WorkerEvent.WaitBegan(CALL), 1_010);
    state.on(new WorkerEvent.Stalled(300), 1_400);
    state.on(new WorkerEvent.WaitEnded(CALL), 1_500);

    assertTook(30, 1_520);
  }

  @Test
  void itsLeaderHearsOfAStallOnce() {
    order(CALL, 0);
    state.on(new WorkerEvent.Stalled(1_100), 1_150);

    assertThat(state.on(new WorkerEvent.TimePassed(), 1_150))
        .containsExactly(
            new WorkerEffect.Tell("c0", new FromWorker.ReadsDelayed(3, List.of(CALL))));
    assertThat(state.on(new WorkerEvent.TimePassed(), 1_650))
        .containsExactly(new WorkerEffect.Tell("c0", new FromWorker.ReadOverdue(CALL)));
  }

  @Test
  void aPauseOfTheWorkerIsNoPartOfAStepsTimeout() {
    order(CALL, 0);

    state.on(new WorkerEvent.Stalled(1_100), 1_150);

    assertThat(state.on(new WorkerEvent.TimePassed(), 1_150))
        .doesNotContain(new WorkerEffect.Tell("c0", new FromWorker.ReadOverdue(CALL)));
    assertTook(60, 1_160);
  }
}
