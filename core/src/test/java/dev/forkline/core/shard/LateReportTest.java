package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Status;
import dev.forkline.core.worker.WorkerEffect;
import dev.forkline.core.worker.WorkerEvent;
import dev.forkline.core.worker.WorkerState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key is shared only while its window surely lasts, and sent again only once it surely ended. */
class LateReportTest {
  private static final String RUNBOOK =
      "steps: [{id: w, tool: page, idempotency_key: k, idempotency_window: 3s}]";

  private final Story story = new Story(RUNBOOK);
  private final long releasedAt = story.now();
  private final WorkerState worker = new WorkerState();
  private final List<FromWorker> inSocket = new ArrayList<>();
  private long workerSleptMillis;

  LateReportTest() {
    story.submit("a");
    tell(new WorkerEvent.Ordered("c0", story.writes.getLast()));
    story.otherOrders.clear();
  }

  @Test
  void aPromptReportGivesTheWindowExactly() {
    story.pass(700);
    toolReplies(Story.success("{}"));
    converse();

    assertWindowEnds(3700, 3700);
  }

  @Test
  void aKeysWindowRunsWhileItsReportWaitsInAPausedLeader() {
    toolReplies(Story.success("{}"));
    story.passUnnoticed(10_000);
    converse();

    assertSendsItsOwnAt(13_000);
  }

  @Test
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
    story.passUnnoticed(2000);
    converse();

    assertWindowEnds(3000, 5000);
  }

  @Test
  void aNewLeaderKeepsBothBounds() {
    toolReplies(Story.success("{}"));
    story.passUnnoticed(2000);
    story.deliveringKeyMail = false;
    leaderReads();
    story.keyMail.clear();
    story.deliveringKeyMail = true;
    story.failOver();

    assertWindowEnds(3000, 5000);
  }

  @Test
  void aReportsAgeShortensTheWait() {
    toolReplies(Story.success("{}"));
    inSocket.clear();
    story.passUnnoticed(2000);
    tell(new WorkerEvent.TimePassed());
    converse();

    assertWindowEnds(3000, 3000);
  }

  /** It cannot tell whether the reply came as its pause began, or as that ended. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerThatStoodStillNeitherSwallowsNorRepeatsAPage(boolean withItsClock) {
    story.passUnnoticed(2000);
    workerSleptMillis = withItsClock ? 2000 : 0;
    tell(new WorkerEvent.Stalled(2000 - workerSleptMillis));
    toolReplies(Story.success("{}"));
    converse();

    assertWindowEnds(3000, 5000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatStoodStillForLongerThanTheWindowRepeatsNoneEither(boolean withItsClock) {
    story.passUnnoticed(10_000);
    workerSleptMillis = withItsClock ? 10_000 : 0;
    tell(new WorkerEvent.Stalled(10_000 - workerSleptMillis));
    toolReplies(Story.success("{}"));
    converse();

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertSendsItsOwnAt(13_000);
  }

  @Test
  void theAgeOfAnEarlierTimeOutShortensNoWindow() {
    var write = story.writes.getLast();
    story.passUnnoticed(10_000);
    story.report(
        new FromWorker.WriteEnded(write.call().id(), write.write(), Story.success("{}"), 9000, 0L));
    var timeOut = new Outcome.Unknown("no reply in time", 0);
    story.report(new FromWorker.WriteEnded(write.call().id(), write.write(), timeOut, 1000, 4000L));

    assertWindowEnds(12_000, 13_000);
  }

  @Test
  void aWorkerThatAnswersNoMoreCostsNoTimeAndNoDoubt() {
    toolReplies(Story.success("{}"));
    story.passUnnoticed(1000);
    leaderReads();
    story.on(new Event.WorkerLost(Story.WORKER));

    story.submit("b");

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.status("b")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(1);
    assertThat(story.otherOrders).noneMatch(ToWorker.Inquire.class::isInstance);
  }

  @Test
  void aResendsReplyMayBeAboutTheFirstAttempt() {
    var resent = new Story(RUNBOOK.replace("page", "ticket"));
    resent.submit("a");
    resent.endWrite(new Outcome.Unknown("lost its connection", 2000));
    resent.pass(2999);
    resent.submit("within");
    resent.pass(1);
    resent.submit("after");
    resent.endWrite(Story.success("{}"));

    assertThat(resent.get("within").steps().getFirst().sharedFrom()).isEqualTo("a");
    resent.pass(2999);
    assertThat(resent.writes).hasSize(2);
    resent.pass(1);
    assertThat(resent.writes.getLast().write().workflow().id()).isEqualTo("after");
  }

  @Test
  void orAboutOneThatWasWrittenOffWithForce() {
    var resent = new Story(RUNBOOK.replace("page", "ticket"));
    resent.stage.redefine("ticket", "deduplicates", "20s");
    resent.submit("a");
    resent.stage.holding = true;
    resent.pass(30_000);
    resent.stage.holding = false;
    resent.resolve("a", "w", 1, null, true);
    resent.endWrite(Story.success("{}"));

    resent.submit("after");
    resent.pass(3001);

    assertThat(resent.writes)
        .extracting(it -> it.write().workflow().id())
        .containsExactly("a", "a", "after");
  }

  @Test
  void oneWhoWaitsBetweenTheBoundsShowsNoDoubtThatIsOver() {
    toolReplies(Story.success("{}"));
    story.on(new Event.WorkerLost(Story.WORKER));
    story.pass(20_000);
    story.submit("b");
    assertThat(story.status("b")).isEqualTo(Status.IN_DOUBT);

    leaderReads();

    assertThat(story.status("b")).isEqualTo(Status.RUNNING);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void ofSeveralWhoWaitThereOneSendsAndACancelledOneDoesNot() {
    toolReplies(Story.success("{}"));
    story.passUnnoticed(4000);
    leaderReads();
    List.of("b", "c", "d").forEach(story::submit);
    story.ask(new Request.Cancel(Story.key("b"), "test"));

    story.pass(3000);
    story.endWrite(Story.success("{}"));

    assertThat(story.writes).hasSize(2);
    assertThat(story.get("d").steps().getFirst().sharedFrom()).isEqualTo("c");
  }

  @Test
  void anEarlierFormatHasOnlyTheLaterBound() {
    story.stage.format = Formats.FIFTH;
    story.batches.clear(); // Its submission came in the newest format.
    toolReplies(Story.success("{}"));
    story.passUnnoticed(2000);
    converse();

    assertWindowEnds(5000, 5000);
    assertThat(story.batches).allMatch(it -> Codec.formatOf(Codec.encode(it)) < Formats.SIXTH);
  }

  /** Both are counted from the release. */
  private void assertWindowEnds(long earliest, long latest) {
    story.pass(releasedAt + earliest - 1 - story.now());
    story.submit("within");
    assertThat(story.status("within")).isEqualTo(Status.COMPLETED);

    story.pass(1);
    assertSendsItsOwnAt(latest);
  }

  private void assertSendsItsOwnAt(long millis) {
    story.submit("after");
    long left = releasedAt + millis - story.now();
    if (left > 0) {
      story.pass(left - 1);
      assertThat(story.status("after")).isEqualTo(Status.RUNNING);
      assertThat(story.writes).hasSize(1);
      story.pass(1);
    }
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
