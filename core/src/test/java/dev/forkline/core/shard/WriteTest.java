package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteTest {
  private static final Outcome TIMED_OUT = new Outcome.Unknown("timed out", 0);
  private static final Outcome BUSY = new Outcome.NotApplied("429", 0, true);
  private static final Outcome BAD_REQUEST = new Outcome.Rejected("400", false);

  private static Story writing(String tool) {
    var story = new Story("steps: [{id: act, tool: " + tool + "}]");
    story.submit("a");
    return story;
  }

  @Test
  void writeLeavesOnlyOnceItsIntentIsCommitted() {
    var story = new Story("steps: [{id: look, tool: logs}, {id: act, tool: page}]");
    story.submit("a");
    story.replicating = false;
    story.reply("look", "{}");
    story.pass(1000);
    assertThat(story.writes).isEmpty();
    story.replicating = true;
    story.pass(1);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void connectionToASecureToolIsOpenedWhileTheReadsRun() {
    var story = new Story("steps: [{id: look, tool: logs}, {id: act, tool: scale}]");
    story.submit("a");
    assertThat(story.otherOrders).filteredOn(ToWorker.Warm.class::isInstance).hasSize(1);
    assertThat(story.writes).isEmpty();
  }

  @Test
  void reasonWithHalfASurrogatePairIsStillLogged() {
    Story story = writing("page");
    story.endWrite(new Outcome.Rejected("400 " + (char) 0xD800, false));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void outcomeIsAcknowledgedOnlyOnceItIsCommitted() {
    Story story = writing("page");
    story.replicating = false;
    story.endWrite(Story.success("{}"));
    assertThat(story.otherOrders).noneMatch(ToWorker.Acknowledge.class::isInstance);
    story.failOver();
    assertThat(story.otherOrders).anyMatch(ToWorker.Inquire.class::isInstance);
    story.endWrite(Story.success("{}"));
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.otherOrders).anyMatch(ToWorker.Acknowledge.class::isInstance);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void writeThatWasNeverSentIsReleasedAgainUnderTheSameKey() {
    Story story = writing("page");
    story.failOver();
    story.endWrite(new Outcome.NotSent());
    assertThat(story.writes).hasSize(2);
    assertThat(story.writes.get(1).call().idempotencyKey())
        .isEqualTo(story.writes.get(0).call().idempotencyKey());
  }

  @Test
  void unknownOutcomeIsADoubtThatALateSuccessSettles() {
    Story story = writing("page");
    story.endWrite(TIMED_OUT);
    story.endWrite(new Outcome.NotSent());
    story.pass(20_000);
    assertThat(story.doubt("a").senderStopped()).isTrue();
    assertThat(story.writes).hasSize(1);
    story.endWrite(Story.success("{'late':true}"));
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void deduplicatingToolIsResentToWithinItsWindowOnly() {
    Story story = writing("ticket");
    story.endWrite(TIMED_OUT);
    story.pass(1000);
    story.endWrite(new Outcome.Rejected("409", true));
    story.pass(1000);
    assertThat(story.writes).hasSize(3);
    story.endWrite(new Outcome.NotApplied("429", 50_000, true));
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void leaderThatMayHaveMissedAHoldReleasesNothingAndAsksForNoPerson() {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.stage.pausing = true;
    story.submit("a");
    story.pass(20_000);
    assertThat(story.writes).isEmpty();
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    story.stage.pausing = false;
    story.pass(200);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void holdThatOutlastsTheWindowEndsInDoubt() {
    Story story = writing("ticket");
    story.stage.holding = true;
    story.endWrite(TIMED_OUT);
    assertThat(story.status("a")).isEqualTo(Status.WAITING);
    story.pass(60_000);
    story.stage.holding = false;
    story.pass(1000);
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void doubtedWriteNeverFails() {
    Story story = writing("ticket");
    story.endWrite(TIMED_OUT);
    story.pass(1000);
    story.endWrite(BAD_REQUEST);
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void refusedWriteFailsAndABusyOneIsRetriedUntilItsTimeIsUp() {
    Story refused = writing("page");
    refused.endWrite(BAD_REQUEST);
    assertThat(refused.status("a")).isEqualTo(Status.FAILED);

    Story busy = writing("page");
    busy.endWrite(BUSY);
    busy.pass(5000);
    assertThat(busy.writes).hasSize(2);
    busy.endWrite(BUSY);
    assertThat(busy.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void silentSenderNeedsForceUntilItIsKnownToHaveStopped() {
    Story story = writing("page");
    story.pass(8000);
    assertThat(story.doubt("a").senderStopped()).isFalse();
    assertThat(story.resolve("a", "act", 1, null, false)).isInstanceOf(Reply.Refused.class);

    story.stage.workerStopped = true;
    story.pass(1000);
    assertThat(story.resolve("a", "act", 2, null, false)).isInstanceOf(Reply.Refused.class);
    assertThat(story.resolve("a", "act", 1, null, false)).isInstanceOf(Reply.Found.class);
    story.endWrite(Story.success("{}"));

    assertThat(story.writes).hasSize(2);
    assertThat(story.get("a").steps().getFirst().resolved()).isNotNull();
  }

  @Test
  void leaderThatIsCutOffFromEveryWorkerDoubtsNothing() {
    Story story = writing("page");
    story.stage.cutOff = true;
    story.pass(60_000);
    story.stage.cutOff = false;
    story.pass(3000);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.pass(3000);
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void newLeaderWhoseClockMayBeAheadDoesNotCutARetryAfterShort() {
    Story story = writing("page");
    story.endWrite(new Outcome.NotApplied("429", 1000, true));
    story.skewMillis = 400;
    story.failOver();
    story.pass(1399);
    assertThat(story.writes).hasSize(1);
    story.pass(1);
    assertThat(story.writes).hasSize(2);
  }

  @Test
  void workerThatKeepsAnsweringIsNotDoubted() {
    Story story = writing("page");
    for (int second = 0; second < 20; second++) {
      story.pass(1000);
      ToWorker.Release write = story.writes.getFirst();
      story.report(new FromWorker.WriteOpen(write.call().id(), write.write()));
    }
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void silentSenderThatComesBackEmptyHandedEndsTheDoubt() {
    Story story = writing("page");
    story.pass(8000);
    story.endWrite(new Outcome.NotSent());
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    assertThat(story.writes).hasSize(2);
  }

  @Test
  void personCanCommitAnOutput() {
    Story story = writing("page");
    story.endWrite(TIMED_OUT);
    story.resolve("a", "act", 1, "{'incident':7}", false);
    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("{'incident':7}"));
  }

  @Test
  void cancelRecordsAReleasedWriteAndReleasesNoOther() {
    var story = new Story("steps: [{id: one, tool: page}, {id: two, tool: page}]");
    story.submit("a");
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.endWrite(Story.success("{}"));
    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.get("a").steps()).hasSize(1);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void cancelOutlivesItsLeaderAndStopsRetries() {
    for (Outcome outcome : List.of(BUSY, TIMED_OUT)) {
      Story story = writing("ticket");
      story.ask(new Request.Cancel(Story.key("a"), "test"));
      story.failOver();
      story.endWrite(outcome);
      story.pass(5000);
      assertThat(story.writes).hasSize(1);
      assertThat(story.status("a"))
          .isEqualTo(outcome.equals(BUSY) ? Status.CANCELLED : Status.IN_DOUBT);
    }
  }

  @Test
  void attemptThatOutlivesItsWriteGivesItsPermitBackWhenTheLeaderResigns() {
    Story story = writing("page");
    story.pass(10_000);
    story.resolve("a", "act", 1, "{}", false);
    assertThat(story.census().writes()).isZero();
    assertThat(story.permits.open).isOne();
    story.failOver();
    assertThat(story.permits.open).isZero();
  }

  @Test
  void resendIsDroppedIfALateSuccessOvertakesItsIntent() {
    Story story = writing("ticket");
    story.replicating = false;
    story.endWrite(TIMED_OUT);
    story.pass(1000);
    story.endWrite(Story.success("{}"));
    story.replicating = true;
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(1);
    assertThat(story.permits.open).isZero();
  }

  @Test
  void cancelAfterTheDeadlineStillCancelsAndSendsNoNotice() {
    var story =
        new Story(
            """
            deadline: 1s
            steps: [{id: act, tool: page}, {id: look, tool: logs}]
            on_failure: {tool: chat}
            """);
    story.submit("a");
    story.pass(1500);
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.endWrite(Story.success("{}"));
    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void repeatedResolveDoesNotSettleTheNextItem() {
    var story = new Story("steps: [{id: act, tool: page, for_each: [1, 2]}]");
    story.submit("a");
    story.endWrite(TIMED_OUT);
    story.resolve("a", "act", 1, "{}", false);
    story.failOver();
    story.endWrite(TIMED_OUT);
    story.failOver();

    assertThat(story.resolve("a", "act", 1, "{}", false)).isInstanceOf(Reply.Refused.class);
    assertThat(story.doubt("a").attempt()).isEqualTo(2);
    story.resolve("a", "act", 2, "{}", false);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void attemptThatCouldBeOvertakenByAResendExpiresWithinTheToolsWindow() {
    Story story = writing("ticket");
    for (int late = 0; late < 5; late++) {
      story.endWrite(new Outcome.NotSent());
    }
    long first = story.writes.getFirst().deadline();
    assertThat(story.writes.get(1).deadline() - first).isEqualTo(4_000);
    assertThat(story.writes.getLast().deadline() - first).isEqualTo(45_000 - 4_000);
  }

  @Test
  void conflictOnAFirstAttemptFailsEvenIfTheToolDeduplicates() {
    Story story = writing("ticket");
    story.endWrite(new Outcome.Rejected("409", true));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void stepShowsThatAPersonSettledOneOfItsItems() {
    var story = new Story("steps: [{id: act, tool: page, for_each: [1, 2]}]");
    story.submit("a");
    story.endWrite(TIMED_OUT);
    story.resolve("a", "act", 1, null, false);
    story.endWrite(Story.success("{}"));
    story.endWrite(Story.success("{}"));
    StepRecord step = story.get("a").steps().getFirst();
    assertThat(step.resolved()).extracting(Resolution::applied).isEqualTo(false);
    assertThat(step.timing().attempts()).isEqualTo(3);
    assertThat(step.error()).isNull();
  }

  @Test
  void senderWhoseLinkBreaksIsAskedAtOnce() {
    Story story = writing("page");
    story.on(new Event.WorkerLost(Story.WORKER));
    assertThat(story.otherOrders).anyMatch(ToWorker.Inquire.class::isInstance);
  }

  @Test
  void queuedWriteLeavesTheQueueWhenItIsHeldCancelledOrLeftToTheNextLeader() {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.permits.full = true;
    story.submit("a");
    story.failOver();
    assertThat(story.permits.open).isOne();
    story.stage.holding = true;
    story.admit();
    assertThat(story.permits.open).isZero();
    story.stage.holding = false;
    story.pass(1000);
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    assertThat(story.permits.open).isZero();
    assertThat(story.writes).isEmpty();
  }

  @Test
  void newLeaderWhoseClockMayBeBehindEndsTheWindowThatMuchSooner() {
    Story story = writing("ticket");
    story.endWrite(new Outcome.Unknown("500", 0));
    story.stage.holding = true;
    story.skewMillis = 5000;
    story.failOver();
    story.pass(41_000);
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void resendLateInTheWindowExpiresWithIt() {
    Story story = writing("ticket");
    story.endWrite(new Outcome.Unknown("500", 0));
    story.permits.full = true;
    story.pass(44_000);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.admit();
    assertThat(story.writes.get(1).deadline() - story.writes.get(0).deadline())
        .isEqualTo(45_000 - 4_000);
  }
}
