package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What one attempt at a write means for those that follow it. */
class WriteAttemptsTest {
  private static final Outcome CONFLICT = new Outcome.Rejected("409", true);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConflictFailsTheStepIfNoEarlierAttemptCanBeRunning(boolean refused) {
    var story = new Story("steps: [{id: act, tool: ticket}]");
    story.submit("a");
    story.endWrite(refused ? new Outcome.NotApplied("429", 0, true) : new Outcome.NotSent());
    story.pass(1000);

    story.endWrite(CONFLICT);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void aConflictIsRetriedAfterAPersonHasWrittenOffAnAttempt() {
    var story = new Story("steps: [{id: act, tool: ticket, retry_for: 1s}]");
    story.submit("a");
    story.pass(1500);
    story.endWrite(new Outcome.Unknown("500", 0));
    story.resolve("a", "act", 1, null, false);

    story.endWrite(CONFLICT);
    story.pass(500);

    assertThat(story.writes).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 2", "2, 0", "2, 2", "3, 0", "3, 2"})
  void aWriteThatLeavesLateKeepsItsPlaceUnderANewLeader(int format, int lateAttempts) {
    var story = new Story("steps: [{id: wake, tool: page}]");
    story.stage.format = format;
    story.stage.redefine("page", "max_concurrency", 1);
    story.submit("a");
    for (int late = 0; late < lateAttempts; late++) {
      story.endWrite(new Outcome.NotSent());
    }
    ToWorker.Release write = story.writes.getLast();
    story.failOver();

    // Its worker was paused, and sends it at the last moment. The tool then has 30 s.
    while (story.now() < write.deadline() + 29_000) {
      story.pass(500);
      story.report(new FromWorker.WriteOpen(write.call().id(), write.write()));
    }
    assertThat(story.permits.open).isOne();

    story.pass(2000);
    assertThat(story.permits.open).isZero();
  }

  /** For so long, the worker says that the tool has had the latest write for {@code toolMillis}. */
  private static void keepOpen(Story story, long millis, long toolMillis) {
    ToWorker.Release write = story.writes.getLast();
    for (long passed = 0; passed < millis; passed += 500) {
      story.pass(500);
      story.report(new FromWorker.WriteOpen(write.call().id(), write.write(), toolMillis));
    }
  }

  @Test
  void aWaitForRoomIsNoPartOfAStepsTimeOut() {
    var story = new Story("steps: [{id: act, tool: page, timeout: 8s, on_doubt: continue}]");
    story.submit("a");

    keepOpen(story, 20_000, 0);
    keepOpen(story, 500, 7_999);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    keepOpen(story, 500, 8_000);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aSenderThatLingersPastTheTimeOutHasNotStopped() {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.submit("a");
    assertThat(story.writes.getLast().call().wantsTimes()).isTrue();

    keepOpen(story, 500, 30_000);

    assertThat(story.doubt("a").senderStopped()).isFalse();
    assertThat(story.permits.open).isZero();
    assertThat(story.resolve("a", "act", 1, null, false)).isInstanceOf(Reply.Refused.class);
    story.endWrite(new Outcome.Unknown("a late 404", 0));
    assertThat(story.doubt("a").senderStopped()).isTrue();
    assertThat(story.doubt("a").reason()).isEqualTo("a late 404");
  }

  @Test
  void aWorkersPauseUsesUpNoRetryTime() {
    var story = new Story("steps: [{id: act, tool: page, retry_for: 2s}]");
    story.submit("a");
    story.pass(4000);
    story.endWrite(new Outcome.NotSent());

    story.endWrite(new Outcome.NotApplied("429", 0, true));
    story.pass(1000);

    assertThat(story.writes).hasSize(3);
  }

  @Test
  void theToolsWindowStartsAfreshOnceAPersonHasRuledOutEveryAttempt() {
    var story = new Story("steps: [{id: act, tool: ticket}]");
    story.submit("a");
    story.passUnnoticed(120_000);
    story.endWrite(new Outcome.Unknown("502", 0));
    story.resolve("a", "act", 1, null, false);

    story.endWrite(new Outcome.Unknown("502", 0));
    story.pass(1000);

    assertThat(story.writes).hasSize(3);
  }

  @Test
  void aWorkerIsToldWhichAttemptsAreResends() {
    var story = new Story("steps: [{id: act, tool: ticket}]");
    story.submit("a");
    story.endWrite(new Outcome.NotApplied("429", 0, true));
    story.pass(1000);
    story.endWrite(new Outcome.Unknown("504", 0));
    story.pass(1000);

    assertThat(story.writes)
        .extracting(write -> write.call().equals(write.call().asResend()))
        .containsExactly(false, false, true);
  }

  @Test
  void aTermThatComesAgainGivesNoCallAnOldName() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    story.failOver();
    story.pass(10);

    story.repeatTerm();

    assertThat(story.reads).hasSize(3).extracting(read -> read.call().id()).doesNotHaveDuplicates();
  }

  private static Story echoing(int items, int bytes) {
    var story =
        new Story(
            "steps: [{id: all, tool: page, for_each: input.items, args: {text: '${{ input.text }}'}}]");
    story.ask(
        Story.submission(
            "a",
            "{'items':[%s0],'text':'%s'}".formatted("0,".repeat(items - 1), "x".repeat(bytes))));
    return story;
  }

  @Test
  void aLoopHasOneBoundForItsArgumentsAndOneForItsReplies() {
    Story story = echoing(50, 100_000);

    for (int item = 0; item < 50; item++) {
      story.endWrite(new Outcome.Succeeded(story.writes.getLast().call().args(), null));
    }

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aResumePastTheBoundOnRepliesSendsNothing() {
    Story story = echoing(5, 1);
    story.endWrite(Story.success("'%s'".formatted("x".repeat(5 << 20))));
    story.endWrite(Story.success("'%s'".formatted("x".repeat(5 << 20))));

    story.ask(new Request.Resume(Story.key("a"), "test"));

    assertThat(story.status("a:r1")).isEqualTo(Status.FAILED);
    assertThat(story.writes).hasSize(2);
  }

  @Test
  void noneIsMadeForAWorkerThatIsPickedThoughItTakesNoCalls() {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.stage.away.add(Story.WORKER);
    story.replicating = false; // Or each commit would take one back, and make the next.
    story.send(Story.submission("a", "{}"));
    assertThat(story.permits.open).isZero();

    story.stage.away.clear();
    story.replicating = true;
    story.pass(1000);
    assertThat(story.writes).hasSize(1);
  }
}
