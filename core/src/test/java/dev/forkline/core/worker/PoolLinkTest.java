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
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two ends of a pool's link, with a line between them that carries nothing until told to. */
class PoolLinkTest {
  private static final WorkflowKey WORKFLOW = new WorkflowKey("default", "inc-1");
  private static final WriteId WRITE = new WriteId(WORKFLOW, "n", "page", 0);
  private static final Json ARGS = Json.parse("{\"text\":\"down\"}");
  private static final Version VERSION = new Version(WORKFLOW, "n", 0, 0, "t", ARGS, -1);
  private static final CallId STAGED = new CallId(3, 1, 1);
  private static final CallId CALL = new CallId(3, 1, 2);
  private static final Outcome DONE = new Outcome.Succeeded(Json.parse("7"), null);

  private final WorkerState worker = new WorkerState();
  private final List<FromWorker> leaders = new ArrayList<>();
  private final OwedReports gateway = new OwedReports(leaders::add, this::deliver);
  private final List<ToWorker> crossed = new ArrayList<>();
  private final List<FromWorker> queued = new ArrayList<>();
  private final List<WorkerEffect> effects = new ArrayList<>();
  private long now;

  PoolLinkTest() {
    on(new WorkerEvent.LineChanged(true));
  }

  @Test
  void aWriteWhoseOutcomeWaitsCostsTheLineNothingAndIsNeverSilent() {
    sendWrite(null);
    on(new WorkerEvent.CallEnded(CALL, DONE));

    for (int question = 0; question < 100; question++) {
      leaders.clear();
      order(new ToWorker.Inquire(CALL, WRITE, 0));
      pass(500);
      assertThat(leaders).containsExactly(new FromWorker.WriteOpen(CALL, WRITE, 0L));
    }

    assertThat(crossed).noneMatch(ToWorker.Inquire.class::isInstance);
    assertThat(queued).singleElement().isInstanceOf(FromWorker.WriteEnded.class);
  }

  @Test
  void butItIsSilentOnceItsLineMovesNoByte() {
    sendWrite(null);
    order(new ToWorker.Inquire(CALL, WRITE, 0));

    gateway.tick(false);

    assertThat(leaders).isEmpty();
  }

  @Test
  void anOutcomeThatGetsLostPastTheGatewayCanBeAskedForAndIsRepeated() {
    sendWrite(null);
    on(new WorkerEvent.CallEnded(CALL, DONE));
    carry();
    order(new ToWorker.Inquire(CALL, WRITE, 0));
    pass(1_000);
    assertThat(queued).as("that question has crossed it").isEmpty();

    order(new ToWorker.Inquire(CALL, WRITE, 0));
    assertThat(queued).hasSize(1);
    carry();
    pass(12_000);
    assertThat(queued).hasSize(1);
  }

  @Test
  void aStepsOwnTimeOutIsToldUnasked() {
    sendWrite(300L);
    assertThat(effects).contains(new WorkerEffect.WakeIn(300));

    now = worker.nextWakeAt();
    on(new WorkerEvent.TimePassed());

    assertThat(queued).containsExactly(new FromWorker.WriteOpen(CALL, WRITE, 300L));
  }

  @Test
  void aLateReleaseLeavesItsArgumentsForTheNext() {
    order(new ToWorker.StageWrite(call(STAGED, null), WRITE));
    now = 100;
    order(go(new CallId(3, 1, 9), null, 99));
    assertThat(effects).noneMatch(WorkerEffect.SendWrite.class::isInstance);

    order(go(CALL, null, 100));

    assertThat(effects).contains(new WorkerEffect.SendWrite(call(CALL, null), 100));
  }

  @Test
  void aReleaseWhoseArgumentsWentWithALinkIsNotSent() {
    order(new ToWorker.StageWrite(call(STAGED, null), WRITE));
    on(new WorkerEvent.LineChanged(true));

    order(go(CALL, null, 100));

    assertThat(queued).endsWith(new FromWorker.WriteEnded(CALL, WRITE, new Outcome.NotSent(), 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100}) // The second outlasts the time for which a result is kept.
  void aJobsResultCrossesOnceHoweverOftenItIsRenewed(int renewals) {
    order(new ToWorker.Read(call(CALL, null), VERSION));
    order(new ToWorker.Renew(List.of(CALL)));
    on(new WorkerEvent.CallEnded(CALL, DONE));

    for (int renewal = 0; renewal < renewals; renewal++) {
      leaders.clear();
      pass(2_000);
      order(new ToWorker.Renew(List.of(CALL)));
      assertThat(leaders).contains(new FromWorker.ReadsDelayed(3, List.of(CALL)));
    }
    assertThat(queued).hasSize(1);

    carry();
    leaders.clear();
    order(new ToWorker.Renew(List.of(CALL)));
    pass(2_000);
    assertThat(queued).noneMatch(FromWorker.ReadEnded.class::isInstance);
    assertThat(leaders).isEmpty();
  }

  @Test
  void aJobIsNamedOnTheLineOnceAndStopsWhenItsLeaderDoes() {
    order(new ToWorker.Read(call(CALL, null), VERSION));
    for (int renewal = 0; renewal < 30; renewal++) {
      order(new ToWorker.Renew(List.of(CALL)));
      pass(2_000);
    }
    assertThat(crossed).filteredOn(ToWorker.Renew.class::isInstance).hasSize(1);
    assertThat(effects).noneMatch(WorkerEffect.StopJob.class::isInstance);

    pass(9_000);

    assertThat(effects).anyMatch(WorkerEffect.StopJob.class::isInstance);
  }

  @Test
  void orWhenItsLinkHasGoneThoughItsRenewalOvertookItsOrder() {
    deliver(new ToWorker.Renew(List.of(CALL)));
    deliver(new ToWorker.Read(call(CALL, null), VERSION));
    pass(30_000);
    assertThat(effects).noneMatch(WorkerEffect.StopJob.class::isInstance);

    on(new WorkerEvent.LineChanged(false));
    pass(11_000);

    assertThat(effects).anyMatch(WorkerEffect.StopJob.class::isInstance);
  }

  @Test
  void anOverdueReadIsToldOnceAndItsGatewayRepeatsThat() {
    order(new ToWorker.Read(call(CALL, 300L), VERSION));
    pass(500);
    assertThat(queued).containsExactly(new FromWorker.ReadOverdue(CALL));
    carry();

    pass(5_000);

    assertThat(queued).isEmpty();
    assertThat(leaders).contains(new FromWorker.ReadOverdue(CALL));
  }

  @Test
  void aReadInTimeLeavesAtOnce() {
    stageRead(0);

    assertThat(effects).contains(new WorkerEffect.Proceed(CALL, 2_000));
    assertThat(queued).containsExactly(new FromWorker.ReadLeft(CALL));
  }

  @Test
  void aLateOneKeepsItsPlaceAndAsksUntilItHasADeadlineThatHolds() {
    stageRead(60_000);
    order(new ToWorker.GoRead(CALL, 59_000));
    assertThat(queued).containsExactly(new FromWorker.Ready(CALL), new FromWorker.Ready(CALL));
    assertThat(effects).noneMatch(WorkerEffect.Proceed.class::isInstance);

    order(new ToWorker.GoRead(CALL, 64_000));

    assertThat(effects).contains(new WorkerEffect.Proceed(CALL, 64_000));
  }

  @Test
  void itTakesNoneFromADeposedLeader() {
    stageRead(60_000);
    order(new ToWorker.Adopt(3, 2));

    order(new ToWorker.GoRead(CALL, 64_000));

    assertThat(effects).contains(new WorkerEffect.Proceed(CALL, Long.MIN_VALUE));
  }

  @Test
  void andGivesItsPlaceUpIfNoLeaderAnswers() {
    stageRead(60_000);
    carry();

    pass(12_000);

    assertThat(leaders).contains(new FromWorker.Ready(CALL));
    assertThat(effects).contains(new WorkerEffect.Proceed(CALL, Long.MIN_VALUE));
  }

  /** Its order waited for a commit, so a later one went first. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStagedReadThatComesMinutesAfterALaterOneIsRefusedOnlyIfItsLeaderForgotThat(boolean forgot) {
    order(new ToWorker.Read(call(CALL, null), VERSION, Long.MAX_VALUE));
    on(new WorkerEvent.CallEnded(CALL, DONE));
    carry();
    if (forgot) {
      order(new ToWorker.Forget(List.of(CALL)));
    }
    pass(2 * HeldReads.MAX_KEPT_MILLIS);
    assertThat(worker.remembered()).isZero();

    var read = new ToWorker.Read(call(STAGED, null), VERSION, 2_000);
    order(new ToWorker.StageRead(read, true));

    assertThat(effects.contains(new WorkerEffect.FindPlace(read.call()))).isEqualTo(!forgot);
  }

  private void stageRead(long placeAt) {
    order(new ToWorker.StageRead(new ToWorker.Read(call(CALL, null), VERSION, 2_000), true));
    now = placeAt;
    on(new WorkerEvent.FoundPlace(CALL));
  }

  private void sendWrite(@Nullable Long stepMillis) {
    order(new ToWorker.StageWrite(call(STAGED, null), WRITE));
    carry();
    order(go(CALL, stepMillis, 4_000));
    on(new WorkerEvent.WriteLeft(CALL));
  }

  private static ToWorker go(CallId attempt, @Nullable Long stepMillis, long deadline) {
    return new ToWorker.GoWrite(
        STAGED, new ToWorker.Release(call(attempt, stepMillis).withoutPayload(), WRITE, deadline));
  }

  private static ToolCall call(CallId id, @Nullable Long stepMillis) {
    return new ToolCall(
        id,
        WORKFLOW,
        "page",
        Json.parse("{}"),
        ARGS,
        false,
        "key",
        null,
        stepMillis,
        null,
        null,
        true,
        null);
  }

  private void order(ToWorker order) {
    if (gateway.passes(order)) {
      deliver(order);
    }
  }

  private void deliver(ToWorker order) {
    crossed.add(order);
    on(new WorkerEvent.Ordered("the cluster", order));
  }

  private void carry() {
    List<FromWorker> reports = List.copyOf(queued);
    queued.clear();
    for (FromWorker report : reports) {
      gateway.heard(report);
      report.subjects().forEach(call -> on(new WorkerEvent.ReportLeft(call)));
    }
  }

  private void pass(long millis) {
    for (long end = now + millis; now < end; ) {
      now += OwedReports.TICK_MILLIS;
      on(new WorkerEvent.TimePassed());
      gateway.tick(true);
    }
  }

  private void on(WorkerEvent event) {
    for (WorkerEffect effect : worker.on(event, now)) {
      switch (effect) {
        case WorkerEffect.Tell(_, var report) -> queued.add(report);
        case WorkerEffect.TellAll(var report) -> queued.add(report);
        default -> effects.add(effect);
      }
    }
  }
}
