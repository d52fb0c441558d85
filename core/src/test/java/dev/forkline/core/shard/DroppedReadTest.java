package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

/** A read ends at its tool when its step, its worker or its leader no longer follows it. */
class DroppedReadTest {
  private static final Outcome COME_BACK_LATER = new Outcome.NotApplied("HTTP 429", 3_000, true);

  private final Story story =
      new Story("steps: [{id: judge, tool: owners}, {id: look, tool: logs}]");

  private ToWorker.Read early() {
    story.stage.sure = true;
    story.submit("a");
    story.guess("a", "look", "{}");
    return story.reads.getLast();
  }

  private void assertThatTheNextAttemptKeepsThePause() {
    story.reply("judge", "1");
    story.pass(2_900);
    assertThat(story.readsOf("look")).hasSize(1);
    story.pass(200);
    assertThat(story.readsOf("look")).hasSize(2);
  }

  @Test
  void aNewLeaderKeepsTheRetryAfterThatItGets() {
    ToWorker.Read dropped = early();
    story.failOverBesideDropped(dropped, null);

    story.report(new FromWorker.ReadDropped(dropped.call().id(), COME_BACK_LATER, 10));

    assertThatTheNextAttemptKeepsThePause();
  }

  @Test
  void andOneThatItGotWhileThereWasNoLeader() {
    story.failOverBesideDropped(early(), COME_BACK_LATER);

    assertThatTheNextAttemptKeepsThePause();
  }

  @Test
  void failuresThatOnlyADeposedLeaderHeardUseNoRetryTime() {
    var brief = new Story("steps: [{id: look, tool: logs, retry_for: 1s}]");
    brief.submit("a");
    brief.replicating = false;
    failFor(brief, 800);
    brief.failOver();

    failFor(brief, 800);
    assertThat(brief.status("a")).isEqualTo(Status.RUNNING);
    failFor(brief, 300);
    assertThat(brief.status("a")).isEqualTo(Status.FAILED);
  }

  private static void failFor(Story story, long millis) {
    for (long passed = 0; passed < millis; passed += 10) {
      story.end(story.reads.getLast(), new Outcome.Unknown("HTTP 500", 0));
      story.pass(10);
    }
  }

  @Test
  void anEarlyReadThatTimesOutAtALostWorkerLeavesNoPlaceTaken() {
    ToWorker.Read early = early();
    story.permits.full = true;
    story.permits.refusingGuesses = true;
    story.on(new Event.WorkerLost(Story.WORKER));
    story.guess("a", "look", "{}");
    story.pass(6_000);

    story.report(
        new FromWorker.ReadEnded(early.call().id(), new Outcome.Unknown("no reply", 0), 6_000));
    story.pass(1);

    // Only the first step's two attempts are left: the lost one, and the one that is queued.
    assertThat(story.permits.open).isEqualTo(2);
  }
}
