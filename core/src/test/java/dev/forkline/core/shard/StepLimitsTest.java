package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepLimitsTest {
  private static final Outcome ERROR = new Outcome.Unknown("HTTP 500", 0);

  private static Story started(String step) {
    var story = new Story("steps: [{id: first, " + step + "}, {id: tell, tool: chat}]");
    story.submit("a");
    return story;
  }

  /** Fails every attempt at once, and says how long the next step was held back. */
  private static long millisUntilItGivesUp(Story story) {
    long millis = 0;
    for (; story.writes.isEmpty() && story.status("a") == Status.RUNNING; millis += 100) {
      // It was sent within the last 100 ms, and all of that was the tool's time.
      story.report(new FromWorker.ReadEnded(story.reads.getLast().call().id(), ERROR, 100));
      story.pass(100);
    }
    return millis;
  }

  @Test
  void anOptionalReadIsRetriedFor15SecondsUnlessItsStepOrToolSaysOtherwise() {
    assertThat(millisUntilItGivesUp(started("tool: owners, on_error: continue")))
        .isBetween(15_000L, 15_200L);
    assertThat(millisUntilItGivesUp(started("tool: logs, on_error: continue")))
        .isBetween(5_000L, 5_200L);
    assertThat(millisUntilItGivesUp(started("tool: logs, on_error: continue, retry_for: 40s")))
        .isBetween(40_000L, 40_200L);
    assertThat(millisUntilItGivesUp(started("tool: owners, retry_for: 0s"))).isEqualTo(100);
    assertThat(millisUntilItGivesUp(started("tool: owners"))).isBetween(600_000L, 600_200L);
  }

  @Test
  void theDefaultCutsNoOpenAttempt() {
    var story = started("tool: owners, on_error: continue");
    story.end(story.reads.getLast(), ERROR);
    story.pass(25_000);
    story.reply("first", "7");

    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("7"));
  }

  @Test
  void theDefaultLeavesOutAWaitAtTheToolsLimit() {
    var story = started("tool: owners, on_error: continue");
    story.permits.full = true;
    story.end(story.reads.getLast(), ERROR);
    story.pass(60_000);
    story.permits.full = false;
    story.admit();

    assertThat(millisUntilItGivesUp(story)).isBetween(14_700L, 15_200L);
  }

  @Test
  void aShorterTimeoutVoidsALateReplyAndFreesNoPlace() {
    var story = started("tool: owners, timeout: 1s");
    assertThat(story.reads.getFirst().call().overdueMillis()).isEqualTo(1000);
    story.pass(1000);
    story.report(new FromWorker.ReadOverdue(story.reads.getFirst().call().id()));
    story.pass(300);
    assertThat(story.reads).hasSize(2);
    assertThat(story.permits.open).isEqualTo(2);
    assertThat(Tool.of(story.reads.getFirst().call().tool()).timeoutMillis()).isEqualTo(30_000);

    story.end(story.reads.getFirst(), Story.success("'late'"));
    assertThat(story.permits.open).isEqualTo(1);
    story.reply("first", "'prompt'");
    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("'prompt'"));
  }

  @Test
  void aRetryDoesNotWaitBehindItsOwnAttemptPastItsTime() {
    var story = started("tool: owners, timeout: 1s, on_error: continue");
    story.permits.full = true;
    story.pass(1000);
    story.report(new FromWorker.ReadOverdue(story.reads.getFirst().call().id()));
    story.pass(14_000);

    assertThat(story.get("a").steps().getFirst().error()).startsWith("no reply within 1000 ms");
    assertThat(story.reads).hasSize(1);
  }

  @Test
  void aWorkerThatSaysNothingDoesNotFailTheStep() {
    var story = started("tool: owners, timeout: 1s, retry_for: 0s");
    story.pass(33_000);
    story.reply("first", "7");

    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("7"));
  }

  @Test
  void aLongerTimeoutGoesToTheWorker() {
    var story = started("tool: owners, timeout: 2m");
    story.pass(119_000);

    assertThat(story.reads).hasSize(1);
    assertThat(Tool.of(story.reads.getFirst().call().tool()).timeoutMillis()).isEqualTo(120_000);
    assertThat(story.permits.open).isEqualTo(1);
  }

  @Test
  void aNewLeaderTakesNoReplyThatWasTooSlowForItsStep() {
    var story = started("tool: owners, timeout: 1s");
    ToWorker.Read slow = story.reads.getFirst();
    story.failOver(
        new FromWorker.HeldRead(
            slow.call().id(), slow.version(), false, 1500, Story.success("1"), 1400));

    assertThat(story.get("a").steps()).isEmpty();
    assertThat(story.reads).hasSize(2);
  }

  @Test
  void aWritePastItsStepsTimeoutIsInDoubtUntilItsReply() {
    var story = started("tool: page, timeout: 1s");
    passWithWritesOpen(story, 999);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    passWithWritesOpen(story, 2);
    assertThat(story.doubt("a").senderStopped()).isFalse();
    assertThat(story.permits.open).isEqualTo(1);

    story.endWrite(Story.success("'paged'"));
    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("'paged'"));
    assertThat(story.writes).extracting(w -> w.call().step()).containsExactly("first", "tell");
  }

  @Test
  void aWriteThatWasCarriedOnFromKeepsItsPlaceUnderANewLeader() {
    var story = new Story("steps: [{id: wake, tool: page, timeout: 1s, on_doubt: continue}]");
    story.stage.redefine("page", "max_concurrency", 1);
    story.submit("a");
    passWithWritesOpen(story, 1001);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);

    story.failOver();
    story.pass(1000);
    assertThat(story.permits.open).isEqualTo(1);

    story.endWrite(Story.success("'paged'"));
    assertThat(story.permits.open).isZero();
  }

  @Test
  void neitherASlowLogNorANewLeaderUsesUpAWritesTimeout() {
    var story = new Story("steps: [{id: look, tool: logs}, {id: wake, tool: page, timeout: 1s}]");
    story.submit("a");
    story.replicating = false;
    story.reply("look", "1");
    story.pass(2000);
    story.replicating = true;
    story.pass(900);
    story.failOver();
    story.pass(1500);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    ToWorker.Release write = story.writes.getFirst();
    story.report(new FromWorker.WriteOpen(write.call().id(), write.write()));
    passWithWritesOpen(story, 1000);
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void aDeduplicatedWriteIsResentOnlyForItsStepsRetryTime() {
    var story = started("tool: ticket, timeout: 1s, retry_for: 2s");
    passWithWritesOpen(story, 3500);

    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
    assertThat(story.writes).hasSize(2);
    assertThat(story.writes.stream().map(w -> w.call().idempotencyKey()).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, IN_DOUBT", "2, RUNNING"})
  void aResendThatQueuesBehindItsOwnAttemptEndsWithThatTimeToo(int places, Status status) {
    var story = new Story("steps: [{id: it, tool: ticket, timeout: 1s, retry_for: 2s}]");
    story.stage.redefine("ticket", "max_concurrency", places);
    story.submit("a");
    story.permits.full = true;

    passWithWritesOpen(story, 1900);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    passWithWritesOpen(story, 600);
    assertThat(story.status("a")).isEqualTo(status);

    story.endWrite(Story.success("'late'"));
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void aPausedLeaderDoesNotBlameTheTool() {
    var story = started("tool: page, timeout: 1s, on_doubt: continue");
    passWithWritesOpen(story, 10);

    story.passUnnoticed(3000);
    story.pass(1);
    story.endWrite(Story.success("'paged'"));

    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("'paged'"));
  }

  /** The worker answers each question about a write with "still open". */
  private static void passWithWritesOpen(Story story, long millis) {
    for (long passed = 0; passed < millis; passed++) {
      int known = story.otherOrders.size();
      story.pass(1);
      for (ToWorker order :
          List.copyOf(story.otherOrders.subList(known, story.otherOrders.size()))) {
        if (order instanceof ToWorker.Inquire(var call, var write, _)) {
          story.report(new FromWorker.WriteOpen(call, write));
        }
      }
    }
  }

  @Test
  void anOptionalWriteKeepsItsToolsRetryTime() {
    var story = started("tool: chat, on_error: continue");

    assertThat(Tool.of(story.writes.getFirst().call().tool()).retryForMillis()).isEqualTo(600_000);
  }

  @Test
  void aRetryThatWaitsForATokenIsNotBehindItsOwnAttempt() {
    var story = new Story("steps: [{id: first, tool: owners, timeout: 1s, on_error: continue}]");
    story.stage.redefine("owners", "max_rate", 0.05);
    story.submit("a");
    story.permits.full = true;
    story.pass(1000);
    story.report(new FromWorker.ReadOverdue(story.reads.getFirst().call().id()));
    story.pass(19_000);
    story.admit();
    story.pass(10);

    assertThat(story.reads).hasSize(2);
  }

  @Test
  void butOneThatHasItsTokenIs() {
    var story = new Story("steps: [{id: first, tool: scarce, timeout: 1s, on_error: continue}]");
    story.stage.redefine("scarce", "max_rate", 100);
    story.submit("a");
    story.permits.full = true;
    story.permits.hasTokens = true;
    story.pass(1000);
    story.report(new FromWorker.ReadOverdue(story.reads.getFirst().call().id()));
    story.pass(16_000);

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }
}
