package dev.forkline.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A worker outlives the log, or the cluster, whose leaders it has served. */
class LostLogTest {
  private static final CallId CALL = new CallId(0, 5, 1);
  private static final Outcome ALPHAS = new Outcome.Succeeded(Json.parse("\"alpha's\""), null);

  private final WorkerState state = new WorkerState();

  private static ToolCall call(CallId id, String namespace) {
    return new ToolCall(
        id, new WorkflowKey(namespace, "w"), "a", Json.NULL, Json.NULL, false, null, null);
  }

  private static WriteId writeOf(String namespace) {
    return new WriteId(new WorkflowKey(namespace, "w"), "n", "a", 0);
  }

  private List<WorkerEffect> order(ToWorker order) {
    return state.on(new WorkerEvent.Ordered("c0", order), 0);
  }

  private List<WorkerEffect> read(CallId id, String namespace) {
    ToolCall call = call(id, namespace);
    return order(
        new ToWorker.Read(call, new Version(call.workflow(), "n", 0, 0, "t", Json.NULL, -1)));
  }

  private List<WorkerEffect> release(String namespace) {
    return order(new ToWorker.Release(call(CALL, namespace), writeOf(namespace), 100));
  }

  @Test
  void aReadIsNotAnsweredWithAnothersReply() {
    read(CALL, "alpha");
    state.on(new WorkerEvent.CallEnded(CALL, ALPHAS), 0);

    assertThat(read(CALL, "beta"))
        .containsExactly(
            new WorkerEffect.Tell("c0", new FromWorker.ReadEnded(CALL, new Outcome.NotSent(), 0)));
  }

  @Test
  void aWriteIsNotAnsweredWithAnothersOutcomeWhichIsKept() {
    release("alpha");
    state.on(new WorkerEvent.CallEnded(CALL, ALPHAS), 0);

    assertThat(release("beta"))
        .containsExactly(
            new WorkerEffect.Tell(
                "c0", new FromWorker.WriteEnded(CALL, writeOf("beta"), new Outcome.NotSent(), 0)));
    assertThat(release("alpha"))
        .containsExactly(
            new WorkerEffect.Tell(
                "c0", new FromWorker.WriteEnded(CALL, writeOf("alpha"), ALPHAS, 0)));
  }

  @Test
  void anotherClusterIsNotToldOfAWritesSuccess() {
    release("alpha");
    state.on(new WorkerEvent.CallEnded(CALL, ALPHAS), 0);

    state.on(new WorkerEvent.ClusterChanged(), 0);

    assertThat(state.on(new WorkerEvent.TimePassed(), 5_000))
        .singleElement()
        .matches(
            effect ->
                effect instanceof WorkerEffect.TellAll(FromWorker.WriteEnded ended)
                    && ended.outcome() instanceof Outcome.Unknown);
    order(new ToWorker.Acknowledge(CALL, false));
    state.on(new WorkerEvent.TimePassed(), 10_000);
    assertThat(state.remembered()).isZero();
  }

  @Test
  void anotherClustersTermsStartAfresh() {
    read(CALL, "alpha");
    state.on(new WorkerEvent.CallEnded(CALL, ALPHAS), 0);

    state.on(new WorkerEvent.ClusterChanged(), 0);

    assertThat(state.remembered()).isZero();
    assertThat(read(new CallId(0, 1, 1), "beta"))
        .singleElement()
        .isInstanceOf(WorkerEffect.MakeRead.class);
  }
}
