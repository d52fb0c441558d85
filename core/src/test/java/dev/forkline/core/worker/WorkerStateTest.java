package dev.forkline.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.FromWorker.HeldRead;
import dev.forkline.core.protocol.FromWorker.Holding;
import dev.forkline.core.protocol.FromWorker.OpenRead;
import dev.forkline.core.protocol.FromWorker.ReadDropped;
import dev.forkline.core.protocol.FromWorker.ReadEnded;
import dev.forkline.core.protocol.FromWorker.WriteEnded;
import dev.forkline.core.protocol.FromWorker.WriteOpen;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.WorkerEffect.Tell;
import dev.forkline.runbook.Json;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WorkerStateTest {
  private static final WorkflowKey WORKFLOW = new WorkflowKey("default", "inc-1");
  private static final WriteId WRITE = new WriteId(WORKFLOW, "n", "page", 0);
  private static final Version VERSION = new Version(WORKFLOW, "n", 0, 0, "t", Json.NULL, -1);
  private static final CallId CALL = new CallId(3, 1, 1);
  private static final long DEADLINE = 5_000;
  private static final Outcome PAGED = new Outcome.Succeeded(Json.parse("{\"incident\":7}"), null);
  private static final Outcome LARGE =
      new Outcome.Succeeded(Json.parse('"' + "x".repeat(100_000) + '"'), null);
  private static final Outcome TIMED_OUT = new Outcome.Unknown("no reply", 0);
  private static final Outcome NOT_SENT = new Outcome.NotSent();

  private final WorkerState state = new WorkerState();

  @Test
  void aReleaseThatAnInquiryOvertookIsNeverSent() {
    assertThat(from("c1", new ToWorker.Inquire(CALL, WRITE, DEADLINE), 0))
        .containsExactly(new Tell("c1", new WriteEnded(CALL, WRITE, NOT_SENT, 0)));
    from("c1", new ToWorker.Acknowledge(CALL, false), 10);
    tick(DEADLINE);

    assertThat(from("c0", release(CALL), DEADLINE)).allMatch(Tell.class::isInstance);
    tick(DEADLINE + 1);
    assertThat(state.remembered()).isZero();
    assertThat(from("c0", release(CALL), DEADLINE + 1)).allMatch(Tell.class::isInstance);
  }

  @Test
  void anOverdueReadIsReportedUntilItIsForgottenAndStaysOpen() {
    var overdue = new Tell("c0", new FromWorker.ReadOverdue(CALL));
    var call =
        new ToolCall(
            CALL, WORKFLOW, "logs", Json.NULL, Json.NULL, false, null, null, 200L, null, null, null,
            null);
    from("c0", new ToWorker.Read(call, VERSION), 0);
    assertThat(state.nextWakeAt()).isEqualTo(200);
    assertThat(tick(199)).isEmpty();
    assertThat(tick(200)).containsExactly(overdue);
    assertThat(tick(1_200)).containsExactly(overdue);

    from("c0", new ToWorker.Forget(List.of(CALL)), 1_300);
    assertThat(tick(5_000)).isEmpty();
    assertThat(state.openCalls()).isOne();
  }

  @Test
  void waitingForRoomIsNotTheToolsTime() {
    var call =
        new ToolCall(
            CALL, WORKFLOW, "logs", Json.NULL, Json.NULL, false, null, null, 200L, null, null, null,
            null);
    from("c0", new ToWorker.Read(call, VERSION), 0);
    state.on(new WorkerEvent.WaitBegan(CALL), 100);
    assertThat(tick(1_000))
        .containsExactly(new Tell("c0", new FromWorker.ReadsDelayed(3, List.of(CALL))));
    state.on(new WorkerEvent.WaitEnded(CALL), 1_000);
    assertThat(end(CALL, PAGED, 1_050))
        .containsExactly(new Tell("c0", new ReadEnded(CALL, PAGED, 150)));
  }

  @Test
  void aWaitInWhichAReadFailsIsTheToolsTime() {
    var noToken = new Outcome.NotApplied("no token in time", 0, false);
    from("c0", new ToWorker.Read(call(CALL), VERSION), 0);
    state.on(new WorkerEvent.WaitBegan(CALL), 100);

    assertThat(end(CALL, noToken, 900))
        .containsExactly(new Tell("c0", new ReadEnded(CALL, noToken, 900)));
  }

  @Test
  void aLargeOrderIsObeyedAlthoughLaterOnesHaveOvertakenIt() {
    from("c0", new ToWorker.Forget(List.of(new CallId(3, 1, 2))), 0);
    assertThat(
            state.on(new WorkerEvent.OrderedLate("c0", new ToWorker.Read(call(CALL), VERSION)), 1))
        .containsExactly(new WorkerEffect.MakeRead(call(CALL), Long.MAX_VALUE));
  }

  @Test
  void aReadThatItsLeaderAsksAboutIsDisownedAndNeverMade() {
    assertThat(from("c0", ToWorker.Renew.askingAbout(List.of(CALL)), 0))
        .singleElement()
        .matches(it -> it instanceof Tell(_, FromWorker.ReadDropped _));

    assertThat(
            state.on(new WorkerEvent.OrderedLate("c0", new ToWorker.Read(call(CALL), VERSION)), 1))
        .containsExactly(new Tell("c0", new ReadEnded(CALL, new Outcome.NotSent(), 0)));
  }

  @Test
  void aJobIsNotCalledDroppedWhileItsResultIsOnItsWay() {
    var renewal = new ToWorker.Renew(List.of(CALL));
    from("c0", read(CALL), 0);
    from("c0", renewal, 1);
    end(CALL, LARGE, 10);
    tick(10 + HeldReads.MAX_KEPT_MILLIS);

    assertThat(from("c0", renewal, 200_000)).isEmpty();

    state.on(new WorkerEvent.WaitEnded(CALL), 200_001);
    assertThat(from("c0", renewal, 200_002))
        .singleElement()
        .matches(it -> it instanceof Tell(_, FromWorker.ReadDropped _));
  }

  @Test
  void aLargeResultFollowsTheListThatANewLeaderGets() {
    from("c0", read(CALL), 0);
    end(CALL, LARGE, 10);
    assertThat(from("c1", new ToWorker.Adopt(3, 2), 20))
        .satisfiesExactly(
            list ->
                assertThat(((FromWorker.Holding) ((Tell) list).message()).reads())
                    .containsExactly(new FromWorker.HeldRead(CALL, VERSION, false, 21, null, 10)),
            result -> assertThat(result).isEqualTo(new Tell("c1", new ReadEnded(CALL, LARGE, 10))));
  }

  @Test
  void aWritesLargeReplyIsDroppedOnceItIsCommittedButTheWriteIsNeverDisowned() {
    from("c0", release(CALL), 0);
    end(CALL, LARGE, 10);
    assertThat(from("c0", new ToWorker.Acknowledge(CALL, false), 20)).isEmpty();
    assertThat(from("c0", new ToWorker.Acknowledge(CALL, true), 20))
        .containsExactly(new WorkerEffect.Discard(CALL));
    assertThat(from("c1", release(CALL), 30))
        .singleElement()
        .matches(
            told ->
                told instanceof Tell(_, WriteEnded ended)
                    && ended.outcome() instanceof Outcome.Unknown);
  }

  @Test
  void aReadThatLayUnreadPastItsDeadlineIsNeverMade() {
    assertThat(from("c0", new ToWorker.Read(call(CALL), VERSION, DEADLINE), DEADLINE + 1))
        .containsExactly(new Tell("c0", new FromWorker.ReadEnded(CALL, NOT_SENT, 0)));
    assertThat(state.openCalls()).isZero();
  }

  @Test
  void aRepeatedOutcomeSaysHowOldItIsIfThatWasAskedFor() {
    from("c0", new ToWorker.Release(call(CALL).wantingAge(), WRITE, DEADLINE), 0);
    end(CALL, PAGED, 40);

    assertThat(tick(30_040))
        .contains(new WorkerEffect.TellAll(new WriteEnded(CALL, WRITE, PAGED, 40, 30_000L)));
  }

  @Test
  void anOutcomeIsRepeatedToEveryCoordinatorUntilItIsCommitted() {
    assertThat(from("c0", release(CALL), 0))
        .containsExactly(new WorkerEffect.SendWrite(call(CALL), DEADLINE));
    assertThat(from("c0", release(CALL), 1))
        .containsExactly(new Tell("c0", new WriteOpen(CALL, WRITE)));
    end(CALL, PAGED, 40);

    // The shard has moved, and its new leader has never spoken to this worker.
    assertThat(tick(600_000))
        .contains(new WorkerEffect.TellAll(new WriteEnded(CALL, WRITE, PAGED, 40)));
    assertThat(state.isSettled()).isFalse();

    from("c1", new ToWorker.Acknowledge(CALL, true), 600_001);
    assertThat(tick(700_000)).isEmpty();
    assertThat(state.isSettled()).isTrue();
    assertThat(state.nextWakeAt()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aLateSuccessOutlivesTheAcknowledgementOfItsTimeOut() {
    from("c0", release(CALL), 0);
    end(CALL, TIMED_OUT, 30_000);
    from("c0", new ToWorker.Acknowledge(CALL, false), 30_010);
    tick(40_000);
    var late = new Tell("c0", new WriteEnded(CALL, WRITE, PAGED, 45_000));

    assertThat(end(CALL, PAGED, 45_000)).containsExactly(late);
    from("c0", new ToWorker.Acknowledge(CALL, false), 45_001);
    assertThat(tick(47_000)).containsExactly(new WorkerEffect.TellAll(late.message()));
  }

  @Test
  void aNewLeaderAdoptsOpenAndFinishedReadsAndGetsAForgottenOneAsRejected() {
    var open = new CallId(3, 1, 2);
    var forgotten = new CallId(3, 1, 3);
    for (CallId id : List.of(CALL, open, forgotten, new CallId(4, 1, 1))) {
      from("c0", read(id), 100);
    }
    end(CALL, PAGED, 150);
    from("c0", new ToWorker.Forget(List.of(forgotten)), 160);

    var held =
        List.of(
            new HeldRead(CALL, VERSION, false, 101, PAGED, 50),
            new HeldRead(open, VERSION, false, 101, null, 0),
            new HeldRead(
                forgotten, VERSION, false, 101, new Outcome.Rejected("not wanted", false), 0));
    var atTools =
        List.of(
            new OpenRead(open, "default", Json.NULL, 100),
            new OpenRead(forgotten, "default", Json.NULL, 100));
    var terms = List.of(new FromWorker.Term(3, 3), new FromWorker.Term(4, 1));
    assertThat(from("c2", new ToWorker.Adopt(3, 3), 200))
        .containsExactly(new Tell("c2", new Holding(3, 3, held, atTools, terms)));
    var deposed = new CallId(3, 1, 9);
    assertThat(from("c0", read(deposed), 205))
        .containsExactly(new Tell("c0", new ReadEnded(deposed, new Outcome.NotSent(), 0)));
    assertThat(from("c1", new ToWorker.Adopt(3, 2), 210)).isEmpty();
    assertThat(end(open, PAGED, 300))
        .containsExactly(new Tell("c2", new ReadEnded(open, PAGED, 200)));
    var bare = new Outcome.Succeeded(Json.NULL, null);
    assertThat(end(forgotten, PAGED, 300))
        .containsExactly(new Tell("c2", new ReadDropped(forgotten, bare, 200)));
  }

  @Test
  void aTimedOutWriteIsRememberedForAsLongAsItsReplyMayCome() {
    from("c0", release(CALL), 0);
    from("c0", read(new CallId(3, 1, 2)), 0);
    assertThat(state.openCalls()).isEqualTo(2);
    end(CALL, TIMED_OUT, 30_000);
    end(new CallId(3, 1, 2), PAGED, 30_000);
    assertThat(state.openCalls()).isZero();
    assertThat(state.remembered()).isEqualTo(2);
    from("c0", new ToWorker.Acknowledge(CALL, false), 30_010);
    assertThat(state.isSettled()).isTrue();

    long last = 30_000 + WorkerState.LATE_REPLY_MILLIS;
    tick(last);
    assertThat(end(CALL, PAGED, last)).hasSize(1);
  }

  @Test
  void aDoubledReadIsMadeOnce() {
    assertThat(from("c0", read(CALL), 0))
        .containsExactly(new WorkerEffect.MakeRead(call(CALL), Long.MAX_VALUE));
    assertThat(from("c0", read(CALL), 1)).isEmpty();
    var reported = end(CALL, PAGED, 5);
    assertThat(from("c0", read(CALL), 6)).isEqualTo(reported);
  }

  @Test
  void aReadThatWasForgottenIsNotMadeAgainUnderTheSameName() {
    from("c0", read(CALL), 0);
    end(CALL, PAGED, 5);
    from("c0", new ToWorker.Forget(List.of(CALL)), 6);
    assertThat(from("c0", read(CALL), 7))
        .containsExactly(new Tell("c0", new ReadEnded(CALL, NOT_SENT, 0)));
    var next = new CallId(3, 1, 2);
    assertThat(from("c0", read(next), 8))
        .containsExactly(new WorkerEffect.MakeRead(call(next), Long.MAX_VALUE));
  }

  @Test
  void keptResultsAreBoundedInBytesAndAge() {
    var large = new Outcome.Succeeded(Json.parse('"' + "x".repeat(1 << 20) + '"'), null);
    for (int i = 0; i < 100; i++) {
      from("c0", read(new CallId(3, 1, i)), 0);
      end(new CallId(3, 1, i), large, 0);
    }
    assertThat(state.remembered()).isEqualTo((int) (HeldReads.MAX_KEPT_BYTES >> 20) - 1);
    tick(HeldReads.MAX_KEPT_MILLIS - 1);
    assertThat(state.remembered()).isPositive();
    tick(HeldReads.MAX_KEPT_MILLIS);
    assertThat(state.remembered()).isZero();
  }

  @Test
  void aDrainingWorkerStartsNothingAndStillOwnsUpToWhatItSent() {
    from("c0", release(CALL), 0);
    state.on(new WorkerEvent.DrainBegan(), 1);
    var write = new CallId(3, 1, 2);
    var read = new CallId(3, 1, 3);

    assertThat(from("c0", release(write), 2))
        .containsExactly(new Tell("c0", new WriteEnded(write, WRITE, NOT_SENT, 0)));
    assertThat(from("c0", read(read), 2))
        .containsExactly(new Tell("c0", new ReadEnded(read, NOT_SENT, 0)));
    assertThat(from("c0", release(CALL), 2))
        .containsExactly(new Tell("c0", new WriteOpen(CALL, WRITE)));
  }

  @Test
  void noOrderOfMessagesSendsAWriteTwiceOrLateOrDisownsIt() {
    int sends = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      var story = new RandomStory(seed);
      for (int i = 0; i < 60; i++) {
        story.step();
      }
      sends += story.sent.size();
    }
    assertThat(sends).isGreaterThan(1_000);
  }

  /** Leaders acknowledge only what they were told, and their messages come at any time. */
  private static final class RandomStory {
    final Set<CallId> sent = new HashSet<>();
    private final Set<CallId> ended = new HashSet<>();
    private final Set<CallId> disowned = new HashSet<>();
    private final Set<CallId> told = new HashSet<>();
    private final Set<CallId> committed = new HashSet<>();
    private final WorkerState state = new WorkerState();
    private final Random random;
    private final String name;
    private long now;

    RandomStory(int seed) {
      random = new Random(seed);
      name = "seed " + seed;
    }

    void step() {
      now += random.nextInt(3) * 125L;
      state.on(draw(new CallId(0, 1, random.nextInt(3))), now).forEach(this::check);
    }

    private WorkerEvent draw(CallId id) {
      String leader = "c" + random.nextInt(2);
      int kind = random.nextInt(8);
      if (kind < 3) {
        return new WorkerEvent.Ordered(leader, release(id));
      } else if (kind == 3) {
        return new WorkerEvent.Ordered(leader, new ToWorker.Inquire(id, WRITE, DEADLINE));
      } else if (kind == 4 && sent.contains(id) && ended.add(id)) {
        return new WorkerEvent.CallEnded(id, random.nextBoolean() ? PAGED : TIMED_OUT);
      } else if (kind == 5 && told.contains(id)) {
        committed.add(id);
        return new WorkerEvent.Ordered(leader, new ToWorker.Acknowledge(id, random.nextBoolean()));
      }
      return new WorkerEvent.TimePassed();
    }

    private void check(WorkerEffect effect) {
      if (effect instanceof WorkerEffect.SendWrite(var call, _)) {
        assertThat(sent.add(call.id()) && !disowned.contains(call.id())).as(name).isTrue();
        assertThat(now).as(name).isLessThanOrEqualTo(DEADLINE);
      } else if (effect instanceof Tell(_, FromWorker.WriteEnded report)) {
        told.add(report.call());
        if (report.outcome().equals(NOT_SENT)) {
          disowned.add(report.call());
          assertThat(!sent.contains(report.call()) || committed.contains(report.call()))
              .as(name)
              .isTrue();
        }
      }
    }
  }

  private List<WorkerEffect> from(String coordinator, ToWorker message, long now) {
    return state.on(new WorkerEvent.Ordered(coordinator, message), now);
  }

  private List<WorkerEffect> end(CallId id, Outcome outcome, long now) {
    return state.on(new WorkerEvent.CallEnded(id, outcome), now);
  }

  private List<WorkerEffect> tick(long now) {
    return state.on(new WorkerEvent.TimePassed(), now);
  }

  private static ToWorker read(CallId id) {
    return new ToWorker.Read(call(id), VERSION);
  }

  private static ToWorker release(CallId id) {
    return new ToWorker.Release(call(id), WRITE, DEADLINE);
  }

  private static ToolCall call(CallId id) {
    return new ToolCall(id, WORKFLOW, "page", Json.NULL, Json.NULL, false, null, null);
  }
}
