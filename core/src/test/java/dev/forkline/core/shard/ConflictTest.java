package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkerId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tool's refusal of a copy of a request fails no step, whichever node is lost meanwhile. */
class ConflictTest {
  private static final Outcome CONFLICT = new Outcome.Rejected("HTTP 409", true);

  private final Story story = new Story("steps: [{id: look, tool: logs, timeout: 5s}]");

  private static void failOverAndLoseAWorker(Story story, FromWorker.HeldRead... held) {
    story.stage.losses().lost(new WorkerId("w1", "first"));
    story.failOver(held);
  }

  private void aNewLeaderAdoptsOnlyTheHedge() {
    story.submit("a");
    story.guess("a", "look", "{}");
    story.stage.planning = false;
    ToWorker.Read hedge = story.reads.getLast();
    failOverAndLoseAWorker(
        story, new FromWorker.HeldRead(hedge.call().id(), hedge.version(), false, 1, null, 0));
  }

  private void conflictForSeconds(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      story.end(story.reads.getLast(), CONFLICT);
      story.pass(100);
    }
  }

  private void assertTheNextReplyCounts() {
    story.pass(4_000);
    story.reply("look", "1");
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aHedgeThatIsAdoptedAloneIsSentAgain() {
    aNewLeaderAdoptsOnlyTheHedge();

    conflictForSeconds(2);

    assertTheNextReplyCounts();
  }

  @Test
  void soIsTheReadThatReplacesOneWhoseWorkerWasLost() {
    story.stage.planning = false;
    story.submit("a");
    story.on(new Event.WorkerLost(Story.WORKER));
    assertThat(story.reads).hasSize(2);

    conflictForSeconds(2);

    assertTheNextReplyCounts();
  }

  @Test
  void oneThatOutlastsTheTimeOutOfAnyCopyFailsTheStep() {
    aNewLeaderAdoptsOnlyTheHedge();

    conflictForSeconds(29);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    conflictForSeconds(2);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void theWaitForACopyTakesATenthOfTheTimeToADeadlineAtMost() {
    var hurried =
        new Story(
            """
            deadline: 4s
            steps: [{id: look, tool: logs, timeout: 5s, on_error: continue}, {id: act, tool: page}]
            """);
    hurried.stage.planning = false;
    hurried.submit("a");
    hurried.on(new Event.WorkerLost(Story.WORKER));

    for (int i = 0; i < 41; i++) {
      hurried.end(hurried.reads.getLast(), CONFLICT);
      hurried.pass(10);
    }

    assertThat(hurried.writes).hasSize(1);
  }

  @Test
  void aNewLeaderKnowsThatAWriteWasAResend() {
    var write = new Story("steps: [{id: act, tool: ticket}]");
    write.submit("a");
    write.pass(8_000);
    assertThat(write.writes).hasSize(2);
    write.failOver();

    write.endWrite(CONFLICT);
    write.pass(1_000);
    write.end(write.writes.getFirst(), Story.success("{}"));

    assertThat(write.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(write.writes)
        .extracting(it -> it.call().idempotencyKey())
        .hasSize(3)
        .containsOnly(write.writes.getFirst().call().idempotencyKey());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReadThatMeetsARefutedGuessAtItsRequestIsSentAgain(boolean conflict) {
    Story refuted = besideARefutedGuess(false);

    refuted.end(refuted.readsOf("look").get(1), new Outcome.Rejected("a copy", conflict));
    refuted.end(refuted.readsOf("look").getFirst(), Story.success("1"));
    refuted.pass(1_000);
    refuted.reply("look", "2");

    assertThat(refuted.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void soIsARetryThatMeetsTheAttemptThatItsStepGaveUpOn() {
    var hasty = new Story("steps: [{id: look, tool: owners, timeout: 1s}]");
    hasty.submit("a");
    hasty.pass(1_000);
    hasty.report(new FromWorker.ReadOverdue(hasty.reads.getFirst().call().id()));
    hasty.pass(1_000);

    hasty.end(hasty.reads.get(1), CONFLICT);
    hasty.pass(1_000);
    hasty.reply("look", "1");

    assertThat(hasty.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aFirstAttemptThatItsHedgeHasOvertakenFailsNoStep() {
    story.submit("a");
    story.guess("a", "look", "{}");

    story.end(story.reads.getFirst(), new Outcome.Rejected("HTTP 400", false));

    assertTheNextReplyCounts();
  }

  @Test
  void norDoesA400ForTheCopyOfALostWorker() {
    story.submit("a");
    story.on(new Event.WorkerLost(Story.WORKER));

    story.end(story.reads.getLast(), new Outcome.Rejected("HTTP 400", false));

    assertTheNextReplyCounts();
  }

  @Test
  void norDoThoseUseUpItsRetryTime() {
    var patient = new Story("steps: [{id: look, tool: logs, timeout: 30s}]");
    patient.submit("a");
    patient.on(new Event.WorkerLost(Story.WORKER));
    for (int second = 0; second < 10; second++) { // Twice its tool's retry_for.
      patient.end(patient.reads.getLast(), new Outcome.Rejected("HTTP 400", false));
      patient.pass(1_000);
    }
    patient.pass(15_000);

    patient.end(patient.reads.getLast(), Story.success("1"));

    assertThat(patient.status("a")).isEqualTo(Status.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norOneForACopyThatWasLostWithBothItsWorkerAndItsLeader(boolean conflict) {
    story.submit("a");
    story.pass(1_000);
    failOverAndLoseAWorker(story);

    story.end(story.reads.getLast(), new Outcome.Rejected("a copy", conflict));

    assertTheNextReplyCounts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void evenIfTheNextLeadersNodeIsTooNewToKnowOfThatWorker(boolean conflict) {
    story.submit("a");
    story.pass(1_000);
    story.stage.restartNode();
    story.failOver();

    story.end(story.reads.getLast(), new Outcome.Rejected("a copy", conflict));

    assertTheNextReplyCounts();
  }

  @Test
  void orWasPausedForAllOfThatWorkersLife() {
    story.submit("a");
    story.pass(2_000);
    story.stage.losses().stoodStill(2_000);
    story.failOver();

    story.end(story.reads.getLast(), new Outcome.Rejected("a copy", false));

    assertTheNextReplyCounts();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{id: act, tool: page}, {id: look, tool: logs}, {id: next, tool: owners, if: steps.look == 2}",
        "{id: maybe, repeat: 1, if: 'true', steps: [{id: first, tool: owners}, {id: act, tool: page}]}, {id: look, tool: logs}"
      })
  void norOneForSuchACopyThatPassedAWriteAsAScoutOrOnAGuessAtItsBlock(String steps) {
    var behind = new Story("steps: [" + steps + "]");
    behind.submit("a");
    behind.pass(1_000);
    failOverAndLoseAWorker(behind);
    if (behind.writes.isEmpty()) {
      behind.end(behind.reads.getLast(), Story.success("1"));
    }
    behind.endWrite(Story.success("1"));

    behind.end(behind.reads.getLast(), CONFLICT);
    behind.pass(4_000);
    behind.reply("look", "1");

    assertThat(behind.status("a")).isEqualTo(Status.COMPLETED);
  }

  private static Story besideARefutedGuess(boolean workerIsLost) {
    var refuted =
        new Story(
            "steps: [{id: judge, tool: owners}, {id: act, tool: page}, {id: look, tool: logs}]");
    refuted.submit("a");
    refuted.guess("a", "look", "{}");
    if (workerIsLost) {
      refuted.on(new Event.WorkerLost(Story.WORKER));
    }
    refuted.reply("judge", "1");
    refuted.endWrite(Story.success("{}"));
    return refuted;
  }

  @Test
  void besideARefutedGuessAtALostWorkerItIsSentAgainAndBacksOff() {
    Story refuted = besideARefutedGuess(true);

    for (int i = 0; i < 200; i++) {
      refuted.end(refuted.reads.getLast(), CONFLICT);
      refuted.pass(10);
    }

    assertThat(refuted.status("a")).isEqualTo(Status.RUNNING);
    assertThat(refuted.readsOf("look")).hasSizeBetween(3, 10);
  }

  private static Status besideAnothersGuess(boolean conflict) {
    var two = new Story("steps: [{id: judge, tool: owners}, {id: look, tool: logs}]");
    two.submit("other");
    two.guess("other", "look", "{}");
    two.submit("a");
    two.reply("judge", "1");
    two.end(two.reads.getLast(), new Outcome.Rejected("a copy", conflict));
    return two.status("a");
  }

  @Test
  void a409ForAnotherWorkflowsGuessFailsNoStep() {
    assertThat(besideAnothersGuess(true)).isEqualTo(Status.RUNNING);
  }

  @Test
  void norDoesA400ForIt() {
    assertThat(besideAnothersGuess(false)).isEqualTo(Status.RUNNING);
  }

  @Test
  void equalItemsThatAreAllRejectedAreNotSentAgain() {
    var equal = new Story("steps: [{id: look, tool: logs, for_each: [1, 2, 3]}]");
    equal.submit("a");

    for (int item = 0; item < 3; item++) {
      equal.end(equal.reads.get(item), new Outcome.Rejected("HTTP 404: " + item, false));
      equal.pass(500);
    }

    assertThat(equal.reads).hasSize(3);
    assertThat(equal.get("a").steps().getFirst().error()).contains("404: 0");
  }

  @Test
  void thoseThatMetARunningCopyGoOneAtATime() {
    var equal = new Story("steps: [{id: look, tool: logs, for_each: [1, 2, 3]}]");
    equal.submit("a");
    equal.end(equal.reads.get(0), CONFLICT);
    equal.end(equal.reads.get(1), CONFLICT);

    for (int sent = 3; sent <= 5; sent++) {
      equal.pass(20_000);
      assertThat(equal.reads).hasSize(sent);
      equal.reply("look", "1");
    }

    assertThat(equal.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void oneItemDoesNotFailOnThePauseThatAnEqualOneGotForACopy() {
    var equal = new Story("steps: [{id: look, tool: logs, for_each: [1, 2, 3]}]");
    equal.submit("a");
    equal.end(equal.reads.get(0), new Outcome.NotApplied("HTTP 429", 0, true));
    equal.end(equal.reads.get(1), new Outcome.NotApplied("HTTP 429", 10_000, true));
    equal.pass(1_000);
    equal.end(equal.reads.get(2), Story.success("1"));

    equal.pass(10_000);
    equal.reads.stream().skip(3).toList().forEach(read -> equal.end(read, Story.success("1")));

    assertThat(equal.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void retriesThatMeetTheirOwnOverdueAttemptBackOffAndEndWithTheirTime() {
    var hasty = new Story("steps: [{id: look, tool: logs, timeout: 1s}]");
    hasty.submit("a");
    hasty.pass(1_000);
    hasty.report(new FromWorker.ReadOverdue(hasty.reads.getFirst().call().id()));

    for (int tick = 0; tick < 600; tick++) {
      hasty.pass(10);
      if (hasty.reads.size() > 1) {
        hasty.end(hasty.reads.getLast(), CONFLICT);
      }
    }

    assertThat(hasty.status("a")).isEqualTo(Status.FAILED);
    assertThat(hasty.reads).hasSizeLessThan(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"logs", "owners"})
  void aStepWaitsOutALaterStepsCopyUnderADeadlineAndAnyToolsName(String tool) {
    var twice =
        new Story(
            "deadline: 60s\nsteps: [{id: one, tool: logs}, {id: two, tool: %s}]".formatted(tool));
    twice.stage.redefine("owners", "url", "http://127.0.0.1/logs");
    twice.submit("a");
    twice.guess("a", "two", "{}");
    for (int second = 0; second < 10; second++) {
      twice.end(twice.readsOf("one").getLast(), CONFLICT);
      twice.pass(1_000);
    }

    twice.reply("two", "2");
    twice.reply("one", "1");

    assertThat(twice.get("a").steps().getFirst().output()).hasToString("1");
  }

  @Test
  void aCopyThatWasCancelledAtItsToolExcusesARejection() {
    Story refuted = besideARefutedGuess(false);
    var guess = refuted.readsOf("look").getFirst().call().id();

    refuted.end(refuted.readsOf("look").get(1), new Outcome.Rejected("HTTP 400", false));
    refuted.report(new FromWorker.ReadDropped(guess, new Outcome.Rejected("not wanted", false), 0));
    refuted.pass(1_000);

    assertThat(refuted.readsOf("look")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeout: 3s", "until: output == 1, every: 1s, for: 5s"})
  void theWaitForAnothersGuessTakesNoneOfAStepsOwnTime(String fields) {
    var brief =
        new Story(
            "steps: [{id: judge, tool: owners}, {id: look, tool: logs, %s}]".formatted(fields));
    brief.submit("other");
    brief.guess("other", "look", "{}");
    brief.submit("a");
    brief.reply("judge", "1");
    brief.end(brief.reads.getLast(), CONFLICT);
    brief.pass(12_000);
    brief.end(brief.readsOf("look").getFirst(), Story.success("0"));
    brief.pass(1_000);
    assertThat(brief.readsOf("look")).hasSize(3);

    brief.end(brief.reads.getLast(), Story.success("0"));

    assertThat(brief.status("a")).isNotEqualTo(Status.FAILED);
  }

  @Test
  void aRejectionStandsAtOnceIfNoEarlierLeaderCanHaveSentTheRead() {
    var later = new Story("steps: [{id: rest, wait: 5s}, {id: look, tool: health}]");
    later.submit("a");
    later.pass(1_000);
    failOverAndLoseAWorker(later);
    later.pass(6_000);

    later.end(later.reads.getLast(), new Outcome.Rejected("HTTP 404", false));

    assertThat(later.status("a")).isEqualTo(Status.FAILED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          owners |                      | 1   | FAILED
          owners | if: steps.first == 1 | 1   | RUNNING
          owners | if: steps.first == 1 | 300 | FAILED
          logs   |                      | 1   | RUNNING
          logs   |                      | 300 | FAILED
          """)
  void behindABarrierOnlyARecentGuessOrAnEarlierStepCanHaveLeftACopy(
      String first, @Nullable String condition, int seconds, Status status) {
    var later =
        new Story(
            "steps: [{id: first, tool: %s}, {id: rest, wait: %ds, %s}, {id: look, tool: logs}]"
                .formatted(first, seconds + 4, condition == null ? "" : condition));
    later.submit("a");
    later.reply("first", "1");
    later.pass(seconds * 1_000L);
    failOverAndLoseAWorker(later);
    later.pass(6_000);

    later.end(later.reads.getLast(), new Outcome.Rejected("HTTP 404", false));

    assertThat(later.status("a")).isEqualTo(status);
  }

  @Test
  void aLostCopyFailsNoStepThatCouldStillMeetItsDeadline() {
    var urgent = new Story("deadline: 1m\nsteps: [{id: look, tool: logs, timeout: 30s}]");
    urgent.submit("a");
    urgent.on(new Event.WorkerLost(Story.WORKER));
    for (int second = 0; second < 20; second++) {
      urgent.end(urgent.reads.getLast(), new Outcome.Rejected("HTTP 400", false));
      urgent.pass(1_000);
    }

    assertThat(urgent.status("a")).isEqualTo(Status.RUNNING);
  }

  @ParameterizedTest
  @ValueSource(ints = {13, 15, 17, 19})
  void norDoesItsLastPauseTakeThatTime(int copySeconds) {
    var urgent = new Story("deadline: 20s\nsteps: [{id: look, tool: logs}]");
    urgent.submit("a");
    urgent.on(new Event.WorkerLost(Story.WORKER));
    for (int tick = 0; tick < 10 * copySeconds; tick++) {
      urgent.end(urgent.reads.getLast(), CONFLICT);
      urgent.pass(100);
    }
    urgent.end(urgent.reads.getLast(), CONFLICT);

    urgent.pass(800);
    urgent.reply("look", "1");

    assertThat(urgent.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aLostCopyThatOutlastsItsStepsTimeOutCostsOnlyTries() {
    var hasty = new Story("steps: [{id: look, tool: owners, timeout: 1s}]");
    hasty.submit("a");
    hasty.on(new Event.WorkerLost(Story.WORKER));
    for (int second = 0; second < 8; second++) {
      hasty.end(hasty.reads.getLast(), new Outcome.Rejected("HTTP 400", false));
      hasty.pass(1_000);
    }
    hasty.pass(10_000);

    hasty.end(hasty.reads.getLast(), Story.success("1"));

    assertThat(hasty.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void anOptionalStepDoesNotWaitTwiceForASlowRejectionUnderADeadline() {
    var two =
        new Story(
            "deadline: 14s\nsteps: [{id: judge, tool: owners}, {id: look, tool: logs, on_error: continue}]");
    two.submit("a");
    two.guess("a", "look", "{}");
    var guess = two.reads.getLast();
    two.reply("judge", "1");
    two.pass(3000);

    two.end(guess, new Outcome.Rejected("too large", false));
    two.pass(1000);

    assertThat(two.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aRightGuessThatWasRejectedIsAskedAgainInItsTurn() {
    var two = new Story("steps: [{id: judge, tool: owners}, {id: look, tool: logs}]");
    two.submit("a");
    two.guess("a", "look", "{}");
    two.end(two.reads.getLast(), new Outcome.Rejected("a copy", false));
    two.reply("judge", "1");
    assertThat(two.readsOf("look")).hasSize(2);

    two.reply("look", "1");
    assertThat(two.status("a")).isEqualTo(Status.COMPLETED);
  }

  /** The read meets a refuted guess, which stays open for 4 s. */
  private static Story pastItsTimeOutBesideACopy(String deadline, String fields) {
    var hasty =
        new Story(
            """
            %s
            steps:
              - {id: judge, tool: owners}
              - {id: act, tool: page}
              - {id: look, tool: logs, timeout: 1s, %s}
            """
                .formatted(deadline, fields));
    hasty.submit("a");
    hasty.guess("a", "look", "{}");
    hasty.reply("judge", "1");
    hasty.endWrite(Story.success("{}"));
    for (int tick = 0; tick < 40; tick++) {
      hasty.end(hasty.reads.getLast(), new Outcome.Rejected("HTTP 423", false));
      hasty.pass(100);
    }
    return hasty;
  }

  @Test
  void aCopyThatOutlastsItsStepsTimeOutAndRetryTimeFailsNoStep() {
    Story hasty = pastItsTimeOutBesideACopy("", "retry_for: 2s");

    hasty.end(hasty.readsOf("look").getFirst(), Story.success("1"));
    hasty.pass(3_000);
    hasty.reply("look", "2");

    assertThat(hasty.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(hasty.get("a").steps().getLast().output()).hasToString("2");
  }

  @Test
  void butAnOptionalStepLeavesTheOthersTheirTimeToADeadline() {
    Story hasty = pastItsTimeOutBesideACopy("deadline: 15s", "on_error: continue");

    assertThat(hasty.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aCopysRejectionFromBeforeAWriteSaysNothingOfTheReadAfterIt() {
    Story refuted = besideARefutedGuess(false);

    refuted.end(refuted.readsOf("look").get(1), new Outcome.Rejected("HTTP 423", false));
    refuted.end(refuted.readsOf("look").getFirst(), new Outcome.Rejected("HTTP 404", false));
    refuted.pass(1_000);
    refuted.reply("look", "2");

    assertThat(refuted.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void notEvenIfItsWordsAreTheSame() {
    var refuted =
        new Story(
            "steps: [{id: judge, tool: owners}, {id: act, tool: page}, {id: look, tool: logs}]");
    refuted.submit("a");
    refuted.guess("a", "look", "{}");
    refuted.pass(100);
    refuted.reply("judge", "1");
    refuted.endWrite(Story.success("{}"));

    refuted.end(refuted.readsOf("look").get(1), new Outcome.Rejected("HTTP 400", false));
    refuted.end(refuted.readsOf("look").getFirst(), new Outcome.Rejected("HTTP 400", false));
    refuted.pass(1_000);

    assertThat(refuted.readsOf("look")).hasSize(3);
  }

  @Test
  void aRejectionStandsAtOnceIfTheNewLeaderHasHeardEveryWorker() {
    story.submit("a");
    story.pass(1_000);
    story.failOver();

    story.end(story.reads.getLast(), CONFLICT);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void a409StandsIfNoCopyCanHaveCausedIt() {
    var alone = new Story("steps: [{id: judge, tool: owners}, {id: look, tool: logs}]");
    alone.submit("a");
    alone.reply("judge", "1");

    alone.end(alone.reads.getLast(), CONFLICT);

    assertThat(alone.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void anEarlyReadThatAnEndedRunHasLeftFailsNoOther() {
    var two = new Story("steps: [{id: judge, tool: owners}, {id: look, tool: logs}]");
    two.stage.sure = true;
    two.submit("ended");
    two.guess("ended", "look", "{}");
    two.end(two.readsOf("judge").getLast(), new Outcome.Rejected("HTTP 404", false));
    two.submit("a");
    two.reply("judge", "1");

    two.end(two.reads.getLast(), CONFLICT);

    assertThat(two.status("a")).isEqualTo(Status.RUNNING);
  }
}
