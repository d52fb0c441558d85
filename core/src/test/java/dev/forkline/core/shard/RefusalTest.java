package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

/** Requests that must change nothing, and say so. */
class RefusalTest {
  private static final String APPROVAL =
      "steps: [{id: ask, approval: {message: Go}}, {id: act, tool: page}]";

  private static void assertRefused(Reply reply, Reply.Cause cause, String words) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            refused -> {
              assertThat(refused.cause()).isEqualTo(cause);
              assertThat(refused.message()).contains(words);
            });
  }

  @Test
  void unknownRunbookOrUnfitInputStartsNothing() {
    var story = new Story("inputs: {service: string}\nsteps: [{id: look, tool: logs}]");
    var unknown =
        new Request.Submit(
            Story.key("a"), "other", Story.json("{}"), Mode.SERIAL, false, "t", null);
    assertRefused(story.ask(unknown), Reply.Cause.INVALID, "no runbook");
    assertRefused(story.ask(Story.submission("a", "{}")), Reply.Cause.INVALID, "service");
    assertThat(story.census().workflows()).isZero();
  }

  @Test
  void approvalCountsOnlyForTheStepThatWaits() {
    var story = new Story(APPROVAL);
    story.submit("a");
    var wrong = new Request.Decide(Story.key("a"), "act", true, "", "t");
    var right = new Request.Decide(Story.key("a"), "ask", true, "", "t");
    assertRefused(story.ask(wrong), Reply.Cause.CONFLICT, "not waiting");
    assertThat(story.writes).isEmpty();
    assertThat(story.ask(right)).isInstanceOf(Reply.Found.class);
    assertRefused(story.ask(right), Reply.Cause.CONFLICT, "not waiting");
  }

  @Test
  void dryRunAsksNobodyForApproval() {
    var story = new Story(APPROVAL);
    story.ask(
        new Request.Submit(
            Story.key("a"), "story", Story.json("{}"), Mode.SERIAL, true, "t", null));
    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.writes).isEmpty();
  }

  @Test
  void eachItemThatCarriedOnInDoubtIsResolvedUnderItsOwnNumber() {
    var story =
        new Story(
            """
            steps:
              - {id: act, tool: page, for_each: [x, y], on_doubt: continue,
                 idempotency_key: "${{ item }}", idempotency_window: 1m}
            """);
    story.submit("a");
    story.endWrite(new Outcome.Unknown("500", 0));
    story.endWrite(new Outcome.Unknown("500", 0));

    assertThat(story.resolve("a", "act", 1, "{}", false)).isInstanceOf(Reply.Found.class);
    assertRefused(story.resolve("a", "act", 1, "{}", false), Reply.Cause.CONFLICT, "Attempt 1001");
    assertThat(story.resolve("a", "act", 1001, "{}", false)).isInstanceOf(Reply.Found.class);
    assertRefused(
        story.resolve("a", "act", 1001, "{}", false), Reply.Cause.CONFLICT, "not in doubt");
  }

  @Test
  void sharerThatIsBehindCannotResolveForTheHolder() {
    var story =
        new Story("steps: [{id: act, tool: page, idempotency_key: k, idempotency_window: 1m}]");
    story.submit("a");
    story.submit("b");
    story.endWrite(new Outcome.Unknown("500", 0));
    story.deliveringKeyMail = false;
    story.resolve("a", "act", 1, null, false);
    assertRefused(story.resolve("b", "act", 1, null, false), Reply.Cause.CONFLICT, "not in doubt");
    story.endWrite(new Outcome.Unknown("500", 0));
    assertRefused(story.resolve("b", "act", 1, null, false), Reply.Cause.CONFLICT, "Attempt 2");
    assertThat(story.writes).hasSize(2);
  }
}
