package dev.forkline.core.shard;

import static dev.forkline.core.shard.GroupStory.REFUSED;
import static dev.forkline.core.shard.GroupStory.UNKNOWN;
import static dev.forkline.core.shard.GroupStory.W;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where blocks meet the other features. A write answers with ten times its number. */
class BlocksTest {
  /** Only its first round runs, so each later step's entry is two places before its own. */
  private static final String ROUNDS =
      """
      steps:
        - id: dig
          repeat: 3
          while: index == 0 || rounds[index - 1].w != 10
          steps: [{id: w, tool: page, args: {n: "${{ index + 1 }}"}%s}]
      """;

  private GroupStory w = new GroupStory(ROUNDS.formatted(""));

  private void passTheRounds(String rest) {
    w = new GroupStory(ROUNDS.formatted("") + rest);
    w.submit();
    w.apply(1);
  }

  private Phase.Ended end(String id) {
    return (Phase.Ended) w.story.get(id).progress().phase();
  }

  private String resumed() {
    return ((Reply.Found) w.story.ask(new Request.Resume(W, "test"))).submission().key().id();
  }

  @Test
  void aNewLeaderGoesOnWithTheWriteAfterRoundsThatDidNotRun() {
    passTheRounds(
        """
          - {id: a, tool: page, args: {n: 5}}
          - {id: b, tool: page, args: {n: "${{ steps.a + size(steps.dig) }}"}}
        output: ${{ [steps.dig, steps.a, steps.b] }}
        """);
    w.story.failOver();
    w.apply(5);
    w.story.failOver();
    w.apply(51);

    assertThat(w.sent()).containsExactly(1, 5, 51);
    assertThat(w.entries("w"))
        .containsExactly("dig.0.w COMPLETED 10", "a COMPLETED 50", "b COMPLETED 510");
    assertThat(end("w").output()).isEqualTo(Story.json("[[{'w': 10}], 50, 510]"));
  }

  @Test
  void aWaitAnApprovalAnEarlySignalAndAPollFollowThem() {
    passTheRounds(
        """
          - {id: pause, wait: 5s}
          - {id: rest, include: rest}
        ---
        kind: runbook
        name: rest
        steps:
          - {id: ask, approval: {message: go}}
          - {id: built, signal: {}}
          - {id: well, tool: health, until: output.ok, every: 1s}
        """);
    w.story.pass(3000);
    w.story.failOver();
    w.story.ask(new Request.Signal(W, "rest.built", Story.json("7"), "digest", null));
    w.story.pass(2500);
    w.story.ask(new Request.Decide(W, "rest.ask", true, "", "test"));
    w.story.reply("rest.well", "{'ok': false}");
    w.story.pass(1500);
    w.story.reply("rest.well", "{'ok': true}");

    assertThat(w.status()).isEqualTo(Status.COMPLETED);
    assertThat(w.entries("w")).hasSize(5).contains("rest.built COMPLETED 7");
  }

  @Test
  void aLastWriteThatEndsPastTheDeadlineStillCompletesIt() {
    w = new GroupStory(ROUNDS.formatted("") + "deadline: 1s");
    w.submit();
    w.story.pass(2000);
    w.apply(1);

    assertThat(w.status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aSignalAfterItsStepsEntryIsTooLate() {
    passTheRounds(
        """
          - {id: built, signal: {timeout: 1s}, on_error: continue}
          - {id: pause, wait: 1m}
        output: 1
        """);
    w.story.pass(2000);

    assertThat(w.story.ask(new Request.Signal(W, "built", Story.json("7"), "digest", null)))
        .isInstanceOf(Reply.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "at_once: 2,"})
  void aResumeSendsOnlyTheItemsThatWereNotApplied(String width) {
    passTheRounds(
        "  - {id: each, tool: page, %s for_each: [5, 6], args: {n: '${{ item }}'}}"
            .formatted(width));
    w.apply(5);
    w.end(6, REFUSED);
    String resume = resumed();
    w.story.failOver();
    w.apply(6);

    assertThat(w.sent()).containsExactly(1, 5, 6, 6);
    assertThat(w.entries(resume)).containsExactly("dig.0.w COMPLETED 10", "each COMPLETED [50,60]");
  }

  @Test
  void aResumeSendsOnlyTheMemberThatFailed() {
    passTheRounds(
        "  - together: [{id: a, tool: page, args: {n: 5}}, {id: b, tool: page, args: {n: 6}}]");
    w.apply(6);
    w.end(5, REFUSED);
    String resume = resumed();
    w.apply(5);

    assertThat(w.sent()).containsExactly(1, 5, 6, 5);
    assertThat(w.story.status(resume)).isEqualTo(Status.COMPLETED);
  }

  @Test
  void anIncludedOutputThatFailsUndoesJustTheWritesThatRan() {
    w =
        new GroupStory(
            ROUNDS.formatted(", undo: {tool: chat, args: {n: '${{ output + index }}'}}")
                + """
              - {id: last, include: part, args: {n: 5}}
            on_failure: {tool: chat, args: {n: 7, at: "${{ failure.step }}", got: "${{ [steps.dig, steps.last] }}"}}
            ---
            kind: runbook
            name: part
            steps: [{id: a, tool: page, args: "${{ input }}", undo: {tool: chat, args: {n: "${{ output + input.n }}"}}}]
            output: ${{ steps.a.missing }}
            """);
    w.submit();
    w.apply(1);
    w.story.stage.heldRunbook = "part";
    w.apply(5);
    assertThat(w.story.get("w").progress().phase())
        .isEqualTo(new Phase.Held("undo:last.a", "chat"));
    w.story.stage.heldRunbook = null;
    w.story.pass(1000);
    w.apply(55);
    w.story.failOver();
    w.apply(10);

    assertThat(w.story.writes)
        .map(it -> it.call().step())
        .startsWith("dig.0.w", "last.a", "undo:last.a", "undo:dig.0.w");
    assertThat(w.story.writtenArgs().getLast())
        .isEqualTo("{'n':7,'at':'last','got':[[{'w':10}],null]}");
    assertThat(end("w").error()).startsWith("step last failed: its output: cannot evaluate");
    assertThat(w.entries("w")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "include: part, args: {n: x}",
        "include: part",
        "include: part, args: {n: 5, m: 6}",
        "include: part, if: input.none",
        "repeat: 2, while: input.none, steps: [{id: a, wait: 1s, on_error: continue}]"
      })
  void aBlockThatFailsHasNoEntryAndNoStepCarriesOn(String block) {
    passTheRounds(
        """
          - {id: b, %s}
        ---
        {kind: runbook, name: part, inputs: {n: integer}, steps: [{id: a, tool: page, on_error: continue}]}
        """
            .formatted(block));

    assertThat(end("w").error()).startsWith("step b failed: ");
    assertThat(end(resumed()).error()).startsWith("step b failed: ");
    assertThat(w.entries("w")).hasSize(1);
    assertThat(w.sent()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", idempotency_key: k, idempotency_window: 1h"})
  void aHoldOnARunbookHoldsItsStepsAtAnyDepth(String key) {
    w =
        new GroupStory(
            """
        steps: [{id: a, tool: page, args: {n: 1}}, {id: b, include: middle}]
        ---
        {kind: runbook, name: middle, steps: [{id: c, include: part}]}
        ---
        {kind: runbook, name: part, steps: [{id: d, tool: page, args: {n: 2}%s}]}
        """
                .formatted(key));
    w.story.stage.heldRunbook = "part";
    w.submit();
    w.apply(1);
    w.story.failOver();
    w.story.stage.heldRunbook = "middle";
    w.story.pass(2000);
    assertThat(w.story.get("w").progress().phase()).isEqualTo(new Phase.Held("b.c.d", "page"));
    assertThat(w.story.store().openKeys()).isEmpty();
    w.story.stage.heldRunbook = null;
    w.story.pass(2000);

    assertThat(w.sent()).containsExactly(1, 2);
  }

  @Test
  void aResolveNeedsWhatTheNextRoundReadsAlsoAfterARestore() {
    w.submit();
    w.end(1, UNKNOWN);
    w.story.restore(w.story.batches.size());
    assertThat(w.resolve("dig.0.w", null, "null")).isInstanceOf(Reply.Refused.class);
    w.story.resolve("w", "dig.0.w", w.story.doubt("w").attempt(), "10", false);

    assertThat(w.status()).isEqualTo(Status.COMPLETED);
    assertThat(w.sent()).containsExactly(1);
  }

  @Test
  void aSkippedIncludeHasSkippedEntriesAndASkippedRepeatNone() {
    w =
        new GroupStory(
            """
        steps:
          - {id: a, include: part, if: false, args: {n: "${{ input.none }}"}}
          - {id: b, repeat: 2, if: false, steps: [{id: c, tool: page}]}
          - {id: d, tool: page, args: {got: "${{ [steps.a, steps.b] }}"}}
        ---
        kind: runbook
        name: part
        steps: [{id: e, tool: page, for_each: [1], at_once: 2}, {id: f, repeat: 2, steps: [{id: g, tool: page}]}]
        output: ${{ input.none }}
        """);
    w.submit(Mode.SPECULATIVE, true);

    assertThat(w.entries("w")).containsExactly("a.e SKIPPED null");
    assertThat(end("w").output())
        .isEqualTo(Story.json("{'step': 'd', 'tool': 'page', 'args': {'got': [null, null]}}"));
  }

  @Test
  void aGuessedCallOfARoundThatDoesNotRunIsNotShownAsAnotherSteps() {
    w =
        new GroupStory(
            """
        steps:
          - {id: dig, repeat: 2, while: index == 0, steps: [{id: a, tool: logs}]}
          - {id: b, tool: logs}
        """);
    w.submit();
    w.story.guess("w", "dig.1.a", "{}");
    w.story.guess("w", "b", "{'wrong': 1}");
    w.story.reply("dig.0.a", "1");
    w.story.reply("b", "2");

    assertThat(end("w").discarded()).map(Phase.Discarded::step).containsExactly(2, 1);
  }

  @Test
  void aHeldMemberSaysWhatItWaitsForAfterRoundsThatDidNotRun() {
    var story =
        new Story(
            """
            steps:
              - {id: dig, repeat: 3, while: "false", steps: [{id: look, tool: logs}]}
              - together: [{id: one, tool: page}, {id: other, tool: chat}]
            """);
    story.stage.heldTool = "chat";

    story.submit("a");

    assertThat(story.get("a").remarks().waits())
        .extracting(Reply.MemberWait::awaited)
        .containsExactly(Reply.Awaited.HOLD);
  }
}
