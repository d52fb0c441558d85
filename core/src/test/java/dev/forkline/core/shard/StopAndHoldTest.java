package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deadline, a cancel or a hold meets a write that is under way. */
class StopAndHoldTest {
  private static final Outcome BAD_REQUEST = new Outcome.Rejected("400", false);

  @ParameterizedTest
  @ValueSource(strings = {"", ", {id: look, tool: logs}"})
  void deadlineBetweenItemsFailsTheWorkflowAndItsResumeSendsTheRest(String laterSteps) {
    var story =
        new Story(
            """
            deadline: 5s
            steps: [{id: act, tool: page, for_each: [1, 2, 3], args: {n: "${{ item }}"},
                     on_error: continue}%s]
            on_failure: {tool: chat}
            """
                .formatted(laterSteps));
    story.submit("a");
    story.pass(5500);
    story.endWrite(Story.success("{}"));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);

    story.ask(new Request.Resume(Story.key("a"), "test"));
    story.endWrite(Story.success("{}"));
    assertThat(story.writtenArgs()).containsExactly("{'n':1}", "{}", "{'n':2}", "{'n':3}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "steps: [{id: look, tool: logs}, {id: act, tool: page}]",
        "steps: [{id: look, tool: logs}, {id: bad, tool: logs, if: 1 / 0 == steps.look.n}]\n"
            + "on_failure: {tool: page}"
      })
  void holdThatIsAnsweredWhileTheIntentCommitsStopsTheWrite(String runbook) {
    var story = new Story(runbook);
    story.submit("a");
    story.replicating = false;
    story.reply("look", "{}");
    holdWhileCommitting(story);
    assertThat(story.writes).isEmpty();

    story.failOver();
    story.pass(20_000);
    assertThat(story.writes).isEmpty();
    story.stage.holding = false;
    story.pass(1000);
    // The hold has outlasted retry_for, and must not have used it up.
    story.endWrite(new Outcome.NotApplied("429", 0, true));
    story.pass(1000);
    assertThat(story.writes).hasSize(2);
  }

  @Test
  void writeThatAHoldWithdrawsOnItsWayOutKeepsItsRetryTime() {
    Story story = writing("page");
    assertThat(story.mayLeave()).isTrue();
    story.stage.holding = true;
    assertThat(story.mayLeave()).isFalse();
    story.endWrite(new Outcome.NotSent());
    story.pass(20_000);
    assertThat(story.get("a").progress().phase()).isEqualTo(new Phase.Held("act", "page"));

    story.stage.holding = false;
    story.pass(1000);
    story.endWrite(new Outcome.NotApplied("429", 0, true));
    story.pass(1000);
    assertThat(story.writes).hasSize(3);
  }

  @Test
  void holdStopsAResendWhoseIntentIsLogged() {
    Story story = writing("ticket");
    story.endWrite(new Outcome.Unknown("timed out", 0));
    story.replicating = false;
    story.pass(1000);
    holdWhileCommitting(story);
    assertThat(story.writes).hasSize(1);
    assertThat(story.get("a").progress().phase()).isEqualTo(new Phase.Held("act", "ticket"));
  }

  @Test
  void holdStopsAWriteThatHasJustGotItsSharedKey() {
    var story =
        new Story("steps: [{id: act, tool: page, idempotency_key: k, idempotency_window: 1h}]");
    story.deliveringKeyMail = false;
    story.submit("a");
    story.on(new Event.Told(story.keyMail.remove()));
    story.replicating = false;
    story.on(new Event.Told(story.keyMail.remove()));
    holdWhileCommitting(story);
    assertThat(story.writes).isEmpty();
    assertThat(story.status("a")).isEqualTo(Status.WAITING);
  }

  @Test
  void leaderThatMayHaveMissedAHoldWhileTheIntentCommittedKeepsTheWrite() {
    var story = new Story("steps: [{id: look, tool: logs}, {id: act, tool: page}]");
    story.submit("a");
    story.replicating = false;
    story.reply("look", "{}");
    story.stage.pausing = true;
    story.replicating = true;
    story.pass(3000);
    assertThat(story.writes).isEmpty();
    assertThat(story.permits.open).isZero();
    story.stage.pausing = false;
    story.pass(1000);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void lateRefusalIsShownAndTheWriteStaysInDoubtUntilACancel() {
    Story story = writing("page");
    story.pass(8000);
    story.endWrite(BAD_REQUEST);
    story.failOver();
    assertThat(story.doubt("a").reason()).isEqualTo("its tool's refusal came late: 400");
    assertThat(story.doubt("a").senderStopped()).isTrue();

    story.ask(new Request.Cancel(Story.key("a"), "test"));
    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void lateRefusalIsShownThoughAnEarlierAttemptWasNotSent() {
    Story story = writing("page");
    story.endWrite(new Outcome.NotSent());
    story.pass(1000);
    story.endWrite(new Outcome.Unknown("timed out", 0));
    story.endWrite(new Outcome.Unknown("HTTP 422", 0));
    assertThat(story.writes).hasSize(2);
    assertThat(story.doubt("a").reason()).contains("422");
  }

  @Test
  void lateRefusalEndsAWorkflowThatWasCancelledInDoubt() {
    Story story = writing("page");
    story.pass(8000);
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
    story.endWrite(BAD_REQUEST);
    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
  }

  @Test
  void lateRefusalSaysNothingOfAnotherAttempt() {
    Story story = writing("ticket");
    story.pass(8000);
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.endWrite(new Outcome.Unknown("timed out", 0));
    story.end(story.writes.getFirst(), BAD_REQUEST);
    assertThat(story.doubt("a").reason()).contains("400");
  }

  private static Story writing(String tool) {
    var story = new Story("steps: [{id: act, tool: " + tool + "}]");
    story.submit("a");
    return story;
  }

  private static void holdWhileCommitting(Story story) {
    story.stage.holding = true;
    story.pass(3000);
    story.replicating = true;
    story.pass(1);
  }

  @Test
  void aLateAnswerThatAsksForAnotherTryNeedsNoPerson() {
    Story story = writing("page");
    var sent = story.writes.getLast();
    story.report(new FromWorker.WriteOpen(sent.call().id(), sent.write(), 30_000L));
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);

    story.endWrite(new Outcome.NotApplied("HTTP 429", 0, true));
    story.pass(1000);
    story.endWrite(Story.success("{}"));

    assertThat(story.writes).filteredOn(it -> it.write().equals(sent.write())).hasSize(2);
    assertThat(story.get("a").steps().getFirst().result()).isEqualTo(StepRecord.Result.COMPLETED);
  }

  @Test
  void aWorkerThatGetsAWriteLateMayNotSendItPastItsWorkflowsDeadline() {
    var story = new Story("deadline: 3s\nsteps: [{id: nap, wait: 2s}, {id: act, tool: page}]");
    long deadline = story.now() + 3000;
    story.submit("a");
    story.pass(2100);

    assertThat(story.writes.getLast().deadline()).isEqualTo(deadline);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", at_once: 2"})
  void aLastItemThatTookEffectPastTheDeadlineCompletesThoughItsReplyIsUnusable(String width) {
    var story =
        new Story(
            "deadline: 1s\nsteps: [{id: act, tool: page, for_each: [1], on_item_error: continue%s}]"
                .formatted(width));
    story.submit("a");
    story.pass(1500);

    story.endWrite(new Outcome.Succeeded(Story.json("null"), "the reply is not JSON"));

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }
}
