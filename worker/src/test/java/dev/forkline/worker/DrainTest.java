package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.LinkPlan;
import dev.forkline.core.worker.WorkerEvent;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.runbook.Json;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import dev.forkline.worker.pool.GatewayContact;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A pool's worker that drains while its line is slow, and goes on hearing its gateway. */
class DrainTest {
  private static final WriteId WRITE = new WriteId(new WorkflowKey("default", "w"), "n", "page", 0);
  private static final CallId STAGED = new CallId(3, 1, 1);
  private static final CallId ATTEMPT = new CallId(3, 1, 2);

  private final WorkerState state = new WorkerState();
  private final GatewayContact gateway = new GatewayContact();
  private final Drain drain = new Drain(0, gateway);

  @AutoClose
  private final Network network =
      new Network(new Peer("w", NodeRole.WORKER, "a", "1"), "a-token-for-tests", null, 1);

  private final Coordinators coordinators =
      new Coordinators(
          network, List.of(), new NoLinks(), () -> new LinkPlan("w", "r", "a", state::workflows));
  private long now;

  DrainTest() {
    state.on(new WorkerEvent.LineChanged(true), now);
    order(new ToWorker.StageWrite(call(STAGED), WRITE));
  }

  @Test
  void waitsForAnOutcomeToCrossHoweverLongThatTakes() {
    makeTheWrite();
    assertThat(endsWithin(600_000)).isFalse();

    state.on(new WorkerEvent.ReportLeft(ATTEMPT), now);
    order(new ToWorker.Acknowledge(ATTEMPT, true));

    assertThat(endsWithin(500)).isTrue();
  }

  @Test
  void butGivesUpIfNoLeaderTakesIt() {
    makeTheWrite();
    state.on(new WorkerEvent.ReportLeft(ATTEMPT), now);

    assertThat(endsWithin(59_000)).isFalse();
    assertThat(endsWithin(1_000)).isTrue();
  }

  @Test
  void waitsForAStagedWriteWhoseReleaseMayBeOnTheLine() {
    assertThat(endsWithin(10_000)).isFalse();

    order(new ToWorker.Withdraw(STAGED));

    assertThat(endsWithin(500)).isTrue();
  }

  private void makeTheWrite() {
    order(new ToWorker.GoWrite(STAGED, new ToWorker.Release(call(ATTEMPT), WRITE, 4_000)));
    state.on(new WorkerEvent.CallEnded(ATTEMPT, new Outcome.Succeeded(Json.NULL, null)), now);
  }

  private boolean endsWithin(long millis) {
    for (long end = now + millis; now < end; ) {
      now += 500;
      gateway.heard(now);
      if (drain.isOver(state, coordinators, now)) {
        return true;
      }
    }
    return false;
  }

  private void order(ToWorker order) {
    state.on(new WorkerEvent.Ordered("the cluster", order), now);
  }

  private static ToolCall call(CallId id) {
    Json empty = Json.parse("{}");
    return new ToolCall(id, WRITE.workflow(), "page", empty, empty, false, "key", null);
  }

  private static final class NoLinks implements Link.Handler {
    @Override
    public void opened(Link link) {}

    @Override
    public void received(Link link, byte[] message) {}

    @Override
    public void closed(Link link) {}
  }
}
