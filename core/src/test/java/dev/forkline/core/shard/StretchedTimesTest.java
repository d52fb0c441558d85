package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A coordinator's fault must not lengthen a window, or a time that is spared. */
class StretchedTimesTest {
  private static Story withAReceiptFromALeadThatWasEnded(long afterMillis) {
    var story =
        new Story("steps: [{id: w, tool: page, idempotency_key: k, idempotency_window: 3s}]");
    story.pass(3_600_000);
    story.submit("a");
    var write = story.writes.getLast();
    story.report(
        new FromWorker.WriteEnded(write.call().id(), write.write(), Story.success("{}"), 1));
    story.reachedBeforeStart = story.now() + afterMillis;
    story.passUnnoticed(-3_500_000);
    story.failOver();
    return story;
  }

  @ParameterizedTest
  @CsvSource({"3000, 0", "0, 3000"})
  void nobodyIsAskedIfAWholeWindowHasPassedBeforeOrSince(long beforeMillis, long sinceMillis) {
    Story story = withAReceiptFromALeadThatWasEnded(beforeMillis);
    story.pass(sinceMillis);

    story.submit("b");
    story.endWrite(Story.success("{}"));
    story.submit("c");

    assertThat(story.writes).hasSize(2);
    assertThat(story.get("c").steps().getFirst().sharedFrom()).isEqualTo("b");
  }

  @Test
  void aReceiptFromALeadThatWasEndedSwallowsNoPage() {
    Story story = withAReceiptFromALeadThatWasEnded(2999);
    story.pass(2999);

    story.submit("b");
    story.pass(2000);

    assertThat(story.status("b")).isEqualTo(Status.IN_DOUBT);
    assertThat(story.get("b")).asString().contains("set back");
    assertThat(story.writes).hasSize(1);

    story.resolve("b", "w", 1, null, false);
    story.pass(2000);
    assertThat(story.writes).hasSize(2);
  }

  @Test
  void norOnceTheTimeHasCaughtUpWithIt() {
    Story story = withAReceiptFromALeadThatWasEnded(3000);
    story.workAside();
    story.pass(3_501_000);

    story.submit("b");
    story.pass(2000);

    assertThat(story.writes).hasSize(2);
  }

  @Test
  void alsoIfItsWindowWasOpenAndTheNextLeaderKnowsOfNoLead() {
    Story story = withAReceiptFromALeadThatWasEnded(1000);
    story.workAside();
    story.reachedBeforeStart = 0;
    story.failOver();
    story.pass(3_501_000);

    story.submit("b");

    assertThat(story.writes).hasSize(2);
  }

  @Test
  void aReadIsSparedForAMinute() {
    assertThat(afterTwoMinutesOfRefusals(false)).isEqualTo(Status.FAILED);
  }

  @Test
  void aNewLeaderDoesNotStartThatMinuteAgain() {
    assertThat(afterTwoMinutesOfRefusals(true)).isEqualTo(Status.FAILED);
  }

  @Test
  void norDoesTheTimeWithNoLeaderUseItUp() {
    var story = new Story("steps: [{id: look, tool: logs, retry_for: 0s}]");
    story.permits.crowded = true;
    story.submit("a");
    story.end(story.reads.getLast(), new Outcome.NotApplied("429", 0, true));
    story.pass(1000);
    story.passUnnoticed(120_000);
    story.failOver();
    story.pass(1000);

    story.end(story.reads.getLast(), new Outcome.NotApplied("429", 0, true));

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  private static Status afterTwoMinutesOfRefusals(boolean failsOver) {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.permits.crowded = true;
    story.submit("a");
    for (int second = 1; second <= 120; second++) {
      story.end(story.reads.getLast(), new Outcome.NotApplied("429", 0, true));
      if (failsOver && second % 50 == 0) {
        story.failOver();
      }
      story.pass(1000);
    }
    return story.status("a");
  }
}
