package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.StepRecord;
import org.junit.jupiter.api.Test;

/** What a person is told of a {@code for_each} write. */
class NextStepsTest {
  private static final String ONE_ITEM_HAS_NO_CALL =
      """
      steps:
        - {id: w, tool: page, for_each: [1, {v: 2}], args: {v: "${{ item.v }}"}, on_item_error: continue}
      output: "${{ steps.w[1].output.incident }}"
      """;

  @Test
  void theNeededOutputIsThatOfTheRowInDoubt() {
    assertThat(inDoubt(ONE_ITEM_HAS_NO_CALL).neededOutput()).containsExactly("/incident");
  }

  @Test
  void theNeededOutputNamesWhatALoopReadsOfEachReply() {
    String runbook =
        """
        steps: [{id: w, tool: page, for_each: [1, 2]}]
        output: "${{ steps.w.map(reply, reply.id) }}"
        """;

    assertThat(inDoubt(runbook).neededOutput()).containsExactly("/id");
  }

  @Test
  void itemsWithNoCallAreCounted() {
    NextStep next = inDoubt(ONE_ITEM_HAS_NO_CALL);

    assertThat(next.items()).isEqualTo(2);
    assertThat(next.itemsOver()).isEqualTo(1);
  }

  @Test
  void theCallOfAnItemThatFailsIsCounted() {
    var story = new Story("steps: [{id: w, tool: page, for_each: [1, 2]}]");
    story.submit("a");
    story.pass(400);
    story.endWrite(new Outcome.Rejected("400", false));

    StepRecord.Timing timing = story.get("a").steps().getFirst().timing();
    assertThat(timing.attempts()).isEqualTo(1);
    assertThat(timing.toolMillis()).isEqualTo(400);
  }

  @Test
  void everyResolutionOfAStepIsKeptWithItsItem() {
    assertThat(resolvedTwice().items()).extracting(Resolution.Item::index).containsExactly(1, 3);
  }

  private static Resolution resolvedTwice() {
    var story = new Story(ONE_ITEM_HAS_NO_CALL.replace("{v: 2}", "{v: 2}, {v: 3}, {v: 4}"));
    story.submit("a");
    resolveTheNext(story);
    story.endWrite(Story.success("{}"));
    resolveTheNext(story);
    return requireNonNull(story.get("a").steps().getFirst().resolved());
  }

  private static void resolveTheNext(Story story) {
    story.endWrite(new Outcome.Unknown("500", 0));
    story.resolve("a", "w", story.doubt("a").attempt(), "{'incident': 1}", false);
  }

  private static NextStep inDoubt(String runbook) {
    var story = new Story(runbook);
    story.submit("a");
    story.endWrite(new Outcome.Unknown("500", 0));
    return requireNonNull(story.get("a").remarks().next());
  }
}
