package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that were under way before an upgrade or a backup. */
class OlderDoubtsTest {
  private static final Outcome LOST = new Outcome.Unknown("502", 0);

  private static final Outcome BUSY = new Outcome.NotApplied("429", 0, true);
  private static final long HOUR = 3_600_000;

  private Story story = keyed("page");

  private static Story keyed(String tool) {
    return new Story(
        "steps: [{id: wake, idempotency_key: k, idempotency_window: 10m, tool: %s}]"
            .formatted(tool));
  }

  private void upgrade() {
    FirstRelease.leftItsWrites(story);
    story.failOver();
  }

  @Test
  void aKeysWindowRunsFromTheOneAttemptThatAnEarlierFormatMade() {
    story.submit("a");

    assertALateResolveSwallowsNoPage();
  }

  @Test
  void orFromTheLastOfSeveral() {
    story.submit("a");
    story.endWrite(BUSY);
    story.pass(1000);

    assertALateResolveSwallowsNoPage();
  }

  @Test
  void orFromTheEndOfTheTimeInWhichItsToolWasSentRepeats() {
    story = keyed("ticket");
    story.submit("a");
    while (story.status("a") != Status.IN_DOUBT) {
      story.endWrite(LOST);
      story.pass(10_000);
    }
    assertThat(story.writes).hasSizeGreaterThan(1);

    assertALateResolveSwallowsNoPage();
  }

  @Test
  void orFromWhenItsWorkflowCarriedOn() {
    story = keyed("page, on_doubt: continue");
    story.submit("a");
    story.endWrite(BUSY);
    story.pass(1000);
    story.on(new Event.WorkerLost(Story.WORKER));
    story.pass(60_000);
    story.endWrite(LOST);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    story.passUnnoticed(HOUR);
    upgrade();

    assertThat(pagesAfterAResolve()).isTrue();
  }

  /** Its first attempt is written off, and a hold keeps the second back for so long. */
  private void resendAfter(long heldMillis, boolean byPerson) {
    story.submit("a");
    story.stage.holding = true;
    if (byPerson) {
      story.endWrite(LOST);
      story.resolve("a", "wake", 1, null, false);
    } else {
      story.on(new Event.WorkerLost(Story.WORKER));
      story.pass(60_000);
      assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
      story.endWrite(new Outcome.NotSent());
    }
    story.passUnnoticed(heldMillis);
    story.stage.holding = false;
    story.pass(1000);
    assertThat(story.writes).hasSize(2);
    story.endWrite(LOST);
  }

  private boolean pagesAfterAResolve() {
    int attempts = story.writes.size();
    story.resolve("a", "wake", attempts, "{}", false);
    story.submit("b");
    return story.writes.size() > attempts;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAttemptThatWasNeverDatedCountsAsSentBeforeTheUpgradeEnded(boolean byPerson) {
    resendAfter(0, byPerson);
    upgrade();
    story.pass(20_000);
    story.passUnnoticed(HOUR);
    story.failOver();

    assertThat(pagesAfterAResolve()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andNoEarlierSinceItMayHaveLeftLongAfterTheFirst(boolean byPerson) {
    resendAfter(HOUR, byPerson);
    upgrade();
    story.pass(20_000);

    assertThat(pagesAfterAResolve()).isFalse();
  }

  /** An earlier release could end a workflow, and go on sending the write of its step. */
  @Test
  void norFromTheEndOfAWorkflowWhoseWriteWasStillSent() {
    long endedAt = story.now();
    resendAfter(HOUR, true);
    Submission submission = requireNonNull(story.store().submission(Story.key("a")));
    var timing = new StepRecord.Timing(endedAt, endedAt, endedAt, endedAt, 0, false);
    var step =
        new StepRecord(
            "wake", StepRecord.Result.SKIPPED, null, null, null, null, null, false, timing);
    var end = new Phase.Ended(Status.COMPLETED, null, null, endedAt, List.of(), List.of(), null);
    Progress ended =
        requireNonNull(story.store().progress(submission.key())).withCommitted(1).withPhase(end);
    story.log(
        new Fact.StepCommitted(submission.key(), 0, step),
        new Fact.Advanced(submission.key(), "story", submission.startedAt(), ended));
    upgrade();
    story.pass(20_000);
    story.submit("b");

    story.resolve("b", "wake", story.doubt("b").attempt(), "{}", false);

    assertThat(story.get("b").steps().getFirst().sharedFrom()).isEqualTo("a");
    assertThat(story.writes).hasSize(2);
  }

  /** A resend that left at once and one that a hold kept back for an hour are stored alike. */
  @Test
  void aPersonIsAskedBetweenTheEarliestAndTheLatestEndOfItsWindow() {
    resendAfter(0, false);
    story.passUnnoticed(HOUR);
    upgrade();

    assertThat(pagesAfterAResolve()).isFalse();
    assertThat(story.doubt("b").reason()).isEqualTo(Doubt.MAY_REPEAT);

    story.resolve("b", "wake", 1, null, false);
    assertThat(story.writes).hasSize(3);
  }

  @Test
  void butNotBeforeTheEarliest() {
    resendAfter(0, false);
    story.passUnnoticed(5 * 60_000);
    upgrade();

    assertThat(pagesAfterAResolve()).isFalse();
    assertThat(story.get("b").steps().getFirst().sharedFrom()).isEqualTo("a");
  }

  @Test
  void aRestoreDoesNotDateAnAttemptThatFollowedIt() {
    story.submit("a");
    long firstAt = story.now();
    story.restore(story.batches.size());
    story.passUnnoticed(HOUR);
    story.resolve("a", "wake", 1, null, false);
    story.endWrite(LOST);
    // After a resolve, it kept the time of the first attempt.
    FirstRelease.leftWrite(story, story.store().writes().getFirst(), firstAt);
    story.failOver();

    assertThat(pagesAfterAResolve()).isFalse();
  }

  private void assertALateResolveSwallowsNoPage() {
    story.endWrite(LOST);
    int attempts = story.writes.size();
    story.passUnnoticed(HOUR);
    upgrade();

    assertThat(pagesAfterAResolve()).isTrue();
    assertThat(story.writes).hasSize(attempts + 1);
  }

  @Test
  void aCancelOfItsHolderLetsNoSharerCarryOnPastARestoresDoubt() {
    var hasty =
        new Story(
            "steps: [{id: wake, tool: page, idempotency_key: k, idempotency_window: 1h, on_doubt: continue}]");
    hasty.submit("a");
    hasty.submit("b");
    hasty.restore(hasty.batches.size());

    hasty.ask(new Request.Cancel(Story.key("a"), "test"));

    assertThat(hasty.status("b")).isEqualTo(Status.IN_DOUBT);
    assertThat(hasty.doubt("b").restored()).isTrue();
    hasty.resolve("b", "wake", 1, "{}", false);
    assertThat(hasty.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(hasty.status("b")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aRestoredWriteThatAHoldHadTakenBackGoesToItsMendedTool() {
    var held = new Story("steps: [{id: act, tool: page}]");
    held.replicating = false;
    held.send(Story.submission("a", "{}"));
    held.stage.holding = true;
    held.replicating = true;
    held.pass(1000);
    held.restore(held.batches.size());
    held.stage.holding = false;
    held.pass(1000);

    held.stage.redefine("page", "url", "http://127.0.0.1/mended");
    held.resolve("a", "act", 2, null, false);

    assertThat(held.writes).hasSize(1);
    assertThat(Tool.of(held.writes.getFirst().call().tool()).url()).hasPath("/mended");
  }
}
