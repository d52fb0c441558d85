package dev.forkline.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A worker has served term 9 of a shard, and is then asked by a leader of term 2. */
class LostTermsTest {
  private static final WorkflowKey WORKFLOW = new WorkflowKey("default", "inc-1");
  private static final Version VERSION = new Version(WORKFLOW, "n", 0, 0, "t", Json.NULL, -1);

  private final WorkerState state = new WorkerState();
  private long numbers;

  private boolean makesARead(long term, long now) {
    var id = new CallId(0, term, ++numbers);
    var call = new ToolCall(id, WORKFLOW, "logs", Json.NULL, Json.NULL, false, null, null);
    boolean made =
        state.on(new WorkerEvent.Ordered("c0", new ToWorker.Read(call, VERSION)), now).stream()
            .anyMatch(WorkerEffect.MakeRead.class::isInstance);
    state.on(new WorkerEvent.CallEnded(id, new Outcome.Succeeded(Json.NULL, null)), now);
    return made;
  }

  @Test
  void aShardThatHasLostItsTermsIsServedWithinSeconds() {
    makesARead(9, 0);
    makesARead(9, 0);
    state.on(new WorkerEvent.Ordered("c0", new ToWorker.Forget(List.of(new CallId(0, 9, 1)))), 0);
    for (long now = 1_000; now < 6_000; now += 100) {
      assertThat(makesARead(2, now)).isFalse();
    }

    assertThat(makesARead(2, 6_000)).isTrue();
    long expired = HeldReads.MAX_KEPT_MILLIS + 1;
    state.on(new WorkerEvent.TimePassed(), expired);
    assertThat(makesARead(2, expired)).isTrue();
  }

  @Test
  void aDeposedLeaderIsRefusedForAsLongAsItsSuccessorIsHeard() {
    for (long now = 0; now < 60_000; now += 100) {
      if (now % 4_000 == 0) {
        assertThat(makesARead(9, now)).isTrue();
      }
      assertThat(makesARead(2, now)).isFalse();
    }
  }

  @Test
  void aDeposedLeaderThatWakesFromAPauseIsRefused() {
    makesARead(9, 0);
    makesARead(2, 1);

    for (int read = 0; read < 100; read++) {
      assertThat(makesARead(2, 60_000 + read)).isFalse();
    }
  }
}
