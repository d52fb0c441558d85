package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

/** What a leader tells those who run the cluster. */
class OperatorViewTest {
  private static final Outcome TIMED_OUT = new Outcome.Unknown("timed out", 0);

  @Test
  void stepsAndPhasesAreObservedOnceTheyAreCommitted() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    story.replicating = false;
    story.reply("look", "{}");
    assertThat(story.forOperators).isEmpty();

    story.replicating = true;
    Reply.Found ended = story.get("a");
    assertThat(story.forOperators)
        .map(effect -> ((Effect.Observe) effect).what())
        .containsExactly(
            new Effect.Observation.StepCommitted(ended.steps().getFirst(), "logs", 0),
            new Effect.Observation.Entered(ended.progress().phase()));
  }

  @Test
  void theSlowerOfAHedgedPairIsObservedAsDiscarded() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    story.guess("a", "look", "{}");
    story.end(story.reads.get(1), Story.success("{}"));

    var step = story.get("a").steps().getFirst();
    assertThat(step.timing().attempts()).isEqualTo(2);
    assertThat(story.forOperators)
        .map(effect -> ((Effect.Observe) effect).what())
        .contains(new Effect.Observation.StepCommitted(step, "logs", 1));
  }

  @Test
  void onlyANoticeThatMayNotHaveArrivedIsReportedLost() {
    var story = new Story("steps: [{id: act, tool: page}]\non_failure: {tool: chat}");
    story.submit("a");
    story.endWrite(new Outcome.Rejected("400", false));
    story.endWrite(Story.success("{}"));
    assertThat(story.forOperators).noneMatch(Effect.NoticeLost.class::isInstance);

    story.submit("b");
    story.endWrite(new Outcome.Rejected("400", false));
    story.endWrite(TIMED_OUT);
    assertThat(story.forOperators)
        .contains(new Effect.NoticeLost(story.writes.getLast().write(), "timed out"));
  }

  @Test
  void noticeThatCannotBeEvaluatedIsReportedLost() {
    var story =
        new Story(
            """
            steps: [{id: look, tool: logs}]
            on_failure: {tool: chat, args: {text: "${{ steps.look.hits }}"}}
            """);
    story.submit("a");
    story.end(story.reads.getFirst(), new Outcome.Rejected("400", false));
    assertThat(story.writes).isEmpty();
    assertThat(story.forOperators).anyMatch(Effect.NoticeLost.class::isInstance);
  }

  @Test
  void deadlineComesUnpromptedAndSparesANoticeOfDoubt() {
    var story =
        new Story(
            """
            deadline: 1s
            steps: [{id: act, tool: page, on_doubt: continue}, {id: look, tool: logs}]
            on_doubt: {tool: chat}
            """);
    story.stage.planning = false;
    story.submit("a");
    story.endWrite(TIMED_OUT);
    story.endWrite(new Outcome.NotApplied("429", 2000, true));
    story.pass(1000);
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    story.pass(1000);
    assertThat(story.writes).hasSize(3);
  }

  @Test
  void censusCountsWritesKeysAndWatchers() {
    var story =
        new Story("steps: [{id: act, tool: page, idempotency_key: k, idempotency_window: 1m}]");
    story.submit("a");
    story.send(new Request.Get(Story.key("a"), 0, 1000, Status.RUNNING, 9));
    assertThat(story.census()).isEqualTo(new Census(1, 0, 0, 1, 1, 1));
  }

  @Test
  void watcherWhoseClientHasGoneIsDroppedUnanswered() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    long id = story.send(new Request.Get(Story.key("a"), 0, 1000, Status.RUNNING, 9));
    story.on(new Event.Abandoned(id, Story.key("a")));
    assertThat(story.census().watchers()).isZero();
    story.pass(2000);
    assertThat(story.answers).doesNotContainKey(id);
  }
}
