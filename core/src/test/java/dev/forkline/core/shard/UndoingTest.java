package dev.forkline.core.shard;

import static dev.forkline.core.shard.GroupStory.REFUSED;
import static dev.forkline.core.shard.GroupStory.UNKNOWN;
import static dev.forkline.core.shard.GroupStory.W;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write answers with ten times its number, and its undo is numbered by that answer. */
class UndoingTest {
  private static final String THREE =
      """
      deadline: 1m
      steps:
        - {id: a, tool: page, args: {n: 1}, undo: {tool: chat, args: {n: "${{ output + 0 }}"}}}
        - {id: b, tool: page, args: {n: 2}, undo: {tool: chat, args: {n: "${{ output + 0 }}"}}}
        - {id: c, tool: page, args: {n: 3}}
      on_failure: {tool: page, args: {n: 7, why: "${{ failure.reason }}"}}
      on_doubt: {tool: page, args: {n: 8, step: "${{ failure.step }}"}}
      """;

  private GroupStory w = new GroupStory(THREE);

  private void failAtTheThird() {
    w.submit();
    w.apply(1, 2);
    w.end(3, REFUSED);
  }

  private Reply cancelAndUndo() {
    return w.story.ask(new Request.Cancel(W, "test", true));
  }

  private List<String> undone() {
    return w.story.get("w").progress().undone().stream()
        .map(it -> it.id() + (it.item() == null ? "" : it.item()) + " " + it.result())
        .toList();
  }

  private @Nullable String error() {
    return ((Phase.Ended) w.story.get("w").progress().phase()).error();
  }

  private static void assertRefused(Reply reply, Reply.Cause cause, String why) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            it -> {
              assertThat(it.cause()).isEqualTo(cause);
              assertThat(it.message()).contains(why);
            });
  }

  @Test
  void aFailureUndoesLastFirstAndOnceUnderAnyLeaderAndOnlyThenTells() {
    failAtTheThird();
    w.story.failOver();
    assertThat(w.sent()).containsExactly(1, 2, 3, 20);
    assertThat(w.status()).isEqualTo(Status.RUNNING);
    w.apply(20);
    w.story.failOver();
    w.apply(10);
    assertThat(w.sent()).containsExactly(1, 2, 3, 20, 10, 7);
    assertThat(w.story.writes.get(3).call().step()).isEqualTo("undo:b");
    assertThat(w.story.writes).map(it -> it.call().idempotencyKey()).doesNotHaveDuplicates();
    assertThat(undone()).containsExactly("undo:b COMPLETED", "undo:a COMPLETED");
    assertThat(w.entries("w")).containsExactly("a COMPLETED 10", "b COMPLETED 20", "c FAILED null");
    assertThat(w.status()).isEqualTo(Status.FAILED);
    assertRefused(w.story.ask(new Request.Resume(W, "test")), Reply.Cause.CONFLICT, "to undo");
    assertThat(cancelAndUndo()).isInstanceOf(Reply.Found.class);
  }

  @Test
  void anUndoThatFailsEndsTheUndoingAndTheNoticeSaysSo() {
    failAtTheThird();
    w.end(20, REFUSED);
    assertThat(w.sent()).containsExactly(1, 2, 3, 20, 7);
    assertThat(undone()).containsExactly("undo:b FAILED");
    assertThat(error()).contains("step c failed", "the undo of step b failed");
    assertThat(w.story.writtenArgs().getLast()).contains("the undo of step b failed");
  }

  @Test
  void anUndoInDoubtIsToldOfAtOnceAndOutlastsTheDeadline() {
    failAtTheThird();
    w.end(20, UNKNOWN);
    w.apply(8);
    w.story.pass(120_000);
    w.story.failOver();
    assertThat(w.doubts()).containsExactly("undo:b#1");
    w.resolve("undo:b", null, null);
    w.apply(20, 10);
    assertThat(w.sent()).containsExactly(1, 2, 3, 20, 8, 20, 10, 7);
  }

  @Test
  void aHoldBindsAnUndo() {
    w.submit();
    w.apply(1, 2);
    w.story.stage.holding = true;
    w.end(3, REFUSED);
    w.story.pass(120_000);
    assertThat(w.story.get("w").progress().phase()).isEqualTo(new Phase.Held("undo:b", "chat"));
    w.story.stage.holding = false;
    w.story.pass(1000);
    assertThat(w.sent()).containsExactly(1, 2, 3, 20);
  }

  @Test
  void pastTheDeadlineADoubtIsSettledFirstAndNotSentAgain() {
    w.submit();
    w.apply(1);
    w.end(2, UNKNOWN);
    w.apply(8);
    w.story.pass(120_000);
    assertThat(w.sent()).containsExactly(1, 2, 8);
    w.resolve("b", null, null);
    w.apply(10);
    assertThat(w.sent()).containsExactly(1, 2, 8, 10, 7);
    assertThat(error())
        .matches("its deadline passed at step \\w+, which (needs an approval|calls [\\w-]+)");
  }

  @Test
  void aCancelWithUndoTellsOnlyOfItsUndosDoubtsEvenUnderANewLeader() {
    w.submit();
    w.apply(1);
    cancelAndUndo();
    w.end(2, UNKNOWN);
    assertRefused(w.resolve("b", null, "null"), Reply.Cause.INVALID, "lacks");
    assertRefused(w.resolve("b", null, "'text'"), Reply.Cause.INVALID, "its undo");
    w.resolve("b", null, "20");
    w.end(20, UNKNOWN);
    w.end(8, new Outcome.NotApplied("HTTP 429", 500, false));
    w.story.failOver();
    w.story.pass(1000);
    w.resolve("undo:b", null, "null");
    w.apply(10);
    assertThat(w.sent()).containsExactly(1, 2, 20, 8, 8, 10);
    assertThat(w.status()).isEqualTo(Status.CANCELLED);
  }

  @Test
  void aPlainCancelStopsAnUndoingAndNoRepeatRevivesIt() {
    w.submit();
    w.apply(1, 2);
    cancelAndUndo();
    w.apply(3);
    w.cancel();
    assertThat(cancelAndUndo()).isInstanceOf(Reply.Found.class);
    w.apply(20);
    assertThat(w.sent()).containsExactly(1, 2, 3, 20);
    assertThat(undone()).containsExactly("undo:b COMPLETED");
    assertThat(error()).contains("before it had undone step a");
    assertThat(cancelAndUndo()).isInstanceOf(Reply.Found.class);
  }

  @Test
  void aPlainCancelUndoesNothingAndBarsALaterRequest() {
    w.submit();
    w.apply(1);
    w.cancel();
    assertRefused(cancelAndUndo(), Reply.Cause.CONFLICT, "came first");
    w.end(2, REFUSED);
    assertThat(w.sent()).containsExactly(1, 2);
    assertThat(w.status()).isEqualTo(Status.CANCELLED);
  }

  @Test
  void aCancelThatNeitherBeganNorStoppedItLeavesItFailedAndSilent() {
    failAtTheThird();
    cancelAndUndo();
    w.apply(20, 10);
    assertThat(w.sent()).containsExactly(1, 2, 3, 20, 10);
    assertThat(w.status()).isEqualTo(Status.FAILED);
  }

  @Test
  void aFailedOutputUndoesNothingThoughAStepOfThatNameDoes() {
    String steps =
        "steps: [{id: a, tool: page, args: {n: 1}, undo: {tool: page, args: {n: 9}}}%s]\n";
    w = new GroupStory(steps.formatted("") + "output: '${{ steps.a.x }}'");
    w.submit();
    w.apply(1);
    assertThat(w.status()).isEqualTo(Status.FAILED);
    assertRefused(cancelAndUndo(), Reply.Cause.CONFLICT, "has ended");
    w = new GroupStory(steps.formatted(", {id: output, end: failed, reason: why}"));
    w.submit();
    w.end(1, Story.success("null"));
    assertThat(w.sent()).containsExactly(1, 9);
  }

  private void submitList(String fields) {
    w =
        new GroupStory(
            """
        steps:
          - {id: a, tool: page, for_each: [1, 2, 3], args: {n: "${{ item }}"}, %s
             undo: {tool: page, args: {n: "${{ 100 * item + index }}"}}}
          - {id: stop, end: failed, reason: why}
        """
                .formatted(fields));
    w.submit();
    w.end(1, Story.success("null"));
  }

  @Test
  void aParkedWorkflowSaysWhichItemItHasUndone() {
    submitList("");
    w.apply(2, 3);
    w.story.park("w");
    w.apply(302);

    w.cancel();

    assertThat(undone()).containsExactly("undo:a2 COMPLETED");
  }

  @Test
  void oneThatIsParkedAfterItsLastUndoStillEndsAsCancelled() {
    w = new GroupStory(THREE + "on_end: {tool: chat, args: {is: '${{ workflow.status }}'}}");
    w.submit();
    w.apply(1);
    cancelAndUndo();
    w.end(2, REFUSED);
    w.story.time.ration = 0;
    w.story.pass(1);
    w.apply(10);
    assertThat(w.story.get("w").progress().owedNotice()).isNotNull();

    w.story.time.jobs.clear();
    w.story.park("w");
    w.story.workAside();

    assertThat(w.status()).isEqualTo(Status.CANCELLED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "on_error: fail, | false",
        "on_error: continue, | false",
        "on_item_error: continue, | true",
        "at_once: 3, | true",
        "at_once: 3, on_error: continue, | true",
        "at_once: 2, on_item_error: continue, | true"
      })
  void onlyTheAppliedItemsAreUndone(String fields, boolean reachesThird) {
    submitList(fields);
    w.end(2, REFUSED);
    if (reachesThird) {
      w.apply(3, 302);
    }
    w.story.failOver();
    w.apply(100);
    assertThat(w.sent()).isEqualTo(reachesThird ? List.of(1, 2, 3, 302, 100) : List.of(1, 2, 100));
    assertThat(undone().getLast()).isEqualTo("undo:a0 COMPLETED");
    assertThat(w.status()).isEqualTo(Status.FAILED);
  }

  @Test
  void aRepeatedWordCannotSettleTheNextItemsUndo() {
    submitList("");
    w.apply(2, 3);
    w.end(302, UNKNOWN);
    w.resolve("undo:a", null, "0");
    w.end(201, UNKNOWN);
    assertRefused(w.resolve("undo:a", null, "0"), Reply.Cause.CONFLICT, "Attempt 2");
    assertThat(w.doubts()).containsExactly("undo:a1#2");
    w.story.ask(new Request.Resolve(W, "undo:a", 2, Story.json("0"), false, "test", null, 1, null));
    w.end(100, UNKNOWN);
    assertRefused(w.resolve("undo:a", 2, "0"), Reply.Cause.CONFLICT, "not in doubt");
    assertThat(w.doubts()).containsExactly("undo:a0#3");
  }

  @Test
  void anUndoThatCannotBeEvaluatedFailsUnsent() {
    w.submit();
    w.apply(1);
    w.end(2, Story.success("{}"));
    w.end(3, REFUSED);
    assertThat(w.sent()).containsExactly(1, 2, 3, 7);
    assertThat(undone()).containsExactly("undo:b FAILED");
  }

  @Test
  void whatALaterUndoReadsOfAnOutputCountsUntilACancel() {
    w =
        new GroupStory(
            """
        steps:
          - {id: a, tool: page, args: {n: 1}}
          - {id: b, tool: page, undo: {tool: page, args: {n: "${{ steps.a.x + 1 }}"}}}
        """);
    w.submit();
    w.end(1, UNKNOWN);
    assertRefused(w.resolve("a", null, "{'x': 'text'}"), Reply.Cause.INVALID, "the undo of step");
    cancelAndUndo();
    w.resolve("a", null, "null");
    assertThat(w.status()).isEqualTo(Status.CANCELLED);
  }

  @Test
  void afterARestoreAPersonDecidesOnTheOpenWriteAndOnEachUndo() {
    w.submit();
    w.story.stage.holding = true;
    w.apply(1);
    w.story.restore(w.story.batches.size());
    cancelAndUndo();
    w.story.stage.holding = false;
    assertThat(w.doubts()).containsExactly("b#1");
    w.resolve("b", null, "20");
    assertThat(w.doubts()).containsExactly("undo:b#1");
    w.resolve("undo:b", null, null);
    w.apply(20);
    assertThat(w.doubts()).containsExactly("undo:a#1");
    assertThat(w.sent()).containsExactly(1, 20);
  }

  @Test
  void anUndoThatIsWithdrawnIsForgotten() {
    failAtTheThird();
    w.end(20, new Outcome.NotApplied("HTTP 429", 500, false));
    w.cancel();
    assertThat(w.status()).isEqualTo(Status.CANCELLED);
    assertThat(w.story.store().writes()).isEmpty();
  }

  @Test
  void aCheckSettlesAWriteOnlyWithWhatItsUndoReadsAndThenSettlesThatUndo() {
    w =
        new GroupStory(
            """
      steps:
        - {id: a, tool: mute, args: {n: 1, team: t}, undo: {tool: mute, args: {n: "${{ output.id }}", team: t}}}
      """);
    w.submit();
    cancelAndUndo();
    w.end(1, UNKNOWN);
    w.story.reply("a", "[{}]");
    w.story.pass(1000);
    w.story.reply("a", "[{'id': 7}]");
    w.end(7, UNKNOWN);
    w.story.reply("undo:a", "[{}]");
    assertThat(w.status()).isEqualTo(Status.CANCELLED);
    assertThat(w.story.get("w").progress().undone())
        .map(StepRecord::settledBy)
        .containsExactly("find");
  }

  @Test
  void anUndoLeavesAfterTheDeadlineThatCausedIt() {
    w.submit();
    w.apply(1);
    w.story.pass(61_000);
    w.apply(2);

    ToWorker.Release undo = w.story.writes.getLast();
    assertThat(undo.call().step()).isEqualTo("undo:b");
    assertThat(undo.deadline()).isGreaterThan(w.story.now());
    assertThat(w.story.mayLeave()).isTrue();
  }

  @Test
  void aDoubtIsNotShownUntilItsNoticeIsLoggedSoThatNoNewLeaderTakesItForTold() {
    failAtTheThird();
    w.story.time.ration = 0;
    w.story.pass(1);
    w.end(20, UNKNOWN);
    w.story.time.ration = Long.MAX_VALUE;
    w.story.pass(1);
    w.resolve("undo:b", null, "1");
    w.end(10, UNKNOWN);

    w.story.failOver();

    assertThat(w.story.writtenArgs())
        .contains("{'n':8,'step':'undo:b'}", "{'n':8,'step':'undo:a'}");
    assertThat(w.doubts()).containsExactly("undo:a#1");
  }

  private void submitGroup() {
    w =
        new GroupStory(
            """
            steps:
              - together:
                  - {id: a, tool: page, args: {n: 1}, undo: {tool: chat, args: {n: "${{ output.id }}"}}}
                  - {id: b, tool: page, args: {n: 2}, undo: {tool: chat, args: {n: "${{ output }}"}}}
                  - {id: c, tool: page, args: {n: 3}, undo: {tool: chat, args: {n: 30}}}
            """);
    w.submit();
  }

  @Test
  void aGroupIsUndoneInReverseWrittenOrderOnceItsDoubtIsSettled() {
    submitGroup();
    w.apply(2);
    w.end(3, REFUSED);
    w.end(1, UNKNOWN);
    w.story.failOver();
    assertThat(w.sent()).containsExactly(1, 2, 3);

    w.resolve("a", null, "{'id':10}");
    w.apply(20, 10);

    assertThat(w.sent()).containsExactly(1, 2, 3, 20, 10);
    assertThat(w.status()).isEqualTo(Status.FAILED);
  }

  @Test
  void aMembersDoubtStillShowsWhatItsUndoReadsAfterACancel() {
    submitGroup();
    w.end(1, UNKNOWN);

    cancelAndUndo();

    assertThat(requireNonNull(w.story.get("w").remarks().next()).neededOutput()).contains("/id");
  }

  @Test
  void anUndoFollowsItsToolToAnotherPoolWhileItWaitsForAWorker() {
    w.story.stage.redefine("chat", "pool", "east");
    w.story.stage.pool(new PoolId("default", "east")).linked = false;
    failAtTheThird();
    w.story.pass(2000);
    assertThat(w.sent()).containsExactly(1, 2, 3);

    w.story.stage.redefine("chat", "pool", "west");
    w.story.pass(2000);
    w.apply(20, 10);

    assertThat(w.story.writers.subList(3, 5))
        .containsOnly(w.story.stage.pool(new PoolId("default", "west")).worker);
    assertThat(undone()).containsExactly("undo:b COMPLETED", "undo:a COMPLETED");
  }

  @Test
  void anUndoWhoseToolHasLeftItsSiteFailsUnsent() {
    w.submit();
    w.apply(1, 2);
    w.story.stage.retireRunbook();
    w.story.stage.replace("chat", "'effect':'write','pool':'dc2','command':'run'");

    w.end(3, REFUSED);
    w.story.pass(2000);

    assertThat(w.sent()).containsExactly(1, 2, 3, 7);
    assertThat(error()).contains("the undo of step b failed", "the call was not made");
  }
}
