package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Status;
import dev.forkline.core.worker.WorkerEffect;
import dev.forkline.core.worker.WorkerEvent;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key's window runs from its tool's reply, however long the report of that takes. */
class LateReportTest {
  private final Story story =
      new Story("steps: [{id: w, tool: page, idempotency_key: k, idempotency_window: 3s}]");
  private final WorkerState worker = new WorkerState();
  private final List<FromWorker> inSocket = new ArrayList<>();
  private long workerSleptMillis;

  LateReportTest() {
    story.submit("a");
    tell(new WorkerEvent.Ordered("c0", story.writes.getLast()));
    story.otherOrders.clear();
  }

  @Test
  void aKeysWindowRunsWhileItsReportWaitsInAPausedLeader() {
    toolReplies(Story.success("{}"));
    story.passUnnoticed(10_000);
    leaderReads();

    story.submit("b");
    converse();
    story.pass(2000);

    assertThat(story.writes).hasSize(2);
  }

  @Test
  @KnownBug("V38")
  void alsoWhileEveryReportIsHeldUpOnASlowLine() {
    toolReplies(Story.success("{}"));
    story.pass(2000);
    leaderReads();
    story.pass(2000);
    converse();

    story.submit("b");
    story.pass(2000);

    assertThat(story.writes).hasSize(2);
  }

  @Test
  void whatIsLeftOfTheWindowStillHolds() {
    toolReplies(Story.success("{}"));
    story.passUnnoticed(1000);
    tell(new WorkerEvent.TimePassed());
    story.passUnnoticed(1000);
    assertThat(inSocket).hasSize(2);
    converse();

    assertHoldsFor(1000);
  }

  @Test
  void twoLateReportsThatAgreeProveNothing() {
    toolReplies(Story.success("{}"));
    var write = story.writes.getLast();
    tell(new WorkerEvent.Ordered("c0", new ToWorker.Inquire(write.call().id(), write.write(), 0)));
    story.passUnnoticed(2000);
    converse();

    assertHoldsFor(1000);
  }

  @Test
  void aLeaderThatIsDeposedForItsPauseLeavesNoLateDate() {
    toolReplies(Story.success("{}"));
    story.passUnnoticed(2000);
    leaderReads();
    story.failOver();
    converse();

    assertHoldsFor(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerThatStoodStillBeforeItSentShortensNoWindow(boolean withItsClock) {
    story.passUnnoticed(10_000);
    workerSleptMillis = withItsClock ? 10_000 : 0;
    tell(new WorkerEvent.Stalled(10_000 - workerSleptMillis));
    toolReplies(Story.success("{}"));
    converse();
    story.pass(20);

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertHoldsFor(2980);
  }

  @Test
  void theAgeOfAnEarlierTimeOutShortensNoWindow() {
    var write = story.writes.getLast();
    story.passUnnoticed(10_000);
    story.report(
        new FromWorker.WriteEnded(write.call().id(), write.write(), Story.success("{}"), 5000, 0L));
    var timeOut = new Outcome.Unknown("no reply in time", 0);
    story.report(new FromWorker.WriteEnded(write.call().id(), write.write(), timeOut, 1000, 4000L));
    story.pass(500);

    assertHoldsFor(2500);
  }

  @Test
  void aWorkerThatAnswersNoMoreCostsHalfASecondAndNoDoubt() {
    toolReplies(Story.success("{}"));
    story.passUnnoticed(1000);
    leaderReads();
    story.on(new Event.WorkerLost(Story.WORKER));

    story.submit("b");
    story.pass(500);

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.status("b")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void aPromptReportIsNotAskedAbout() {
    toolReplies(Story.success("{}"));
    story.passUnnoticed(50);
    leaderReads();
    story.submit("b");

    assertThat(story.status("b")).isEqualTo(Status.COMPLETED);
    assertThat(story.otherOrders).noneMatch(ToWorker.Inquire.class::isInstance);
  }

  private void assertHoldsFor(long millis) {
    story.pass(millis - 1);
    story.submit("within");
    assertThat(story.status("within")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(1);

    story.pass(1);
    story.submit("after");
    assertThat(story.writes).hasSize(2);
  }

  private void toolReplies(Outcome outcome) {
    tell(new WorkerEvent.CallEnded(story.writes.getLast().call().id(), outcome));
  }

  private void leaderReads() {
    inSocket.forEach(story::report);
    inSocket.clear();
  }

  private void converse() {
    do {
      leaderReads();
      story.otherOrders.forEach(order -> tell(new WorkerEvent.Ordered("c0", order)));
      story.otherOrders.clear();
    } while (!inSocket.isEmpty());
  }

  private void tell(WorkerEvent event) {
    long clock = story.stage.clockMillis(Story.WORKER) - workerSleptMillis;
    for (WorkerEffect effect : worker.on(event, clock)) {
      switch (effect) {
        case WorkerEffect.Tell(_, FromWorker report) -> inSocket.add(report);
        case WorkerEffect.TellAll(FromWorker report) -> inSocket.add(report);
        default -> {}
      }
    }
  }
}
