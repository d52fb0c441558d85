package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.testkit.KnownBug;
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
  @KnownBug("B4")
  void itemsWithNoCallAreCounted() {
    assertThat(inDoubt(ONE_ITEM_HAS_NO_CALL).items()).isEqualTo(2);
  }

  @Test
  void theCallOfAnItemThatFailsIsCounted() {
    var story = new Story("steps: [{id: w, tool: page, for_each: [1, 2]}]");
    story.submit("a");
    story.endWrite(new Outcome.Rejected("400", false));

    assertThat(story.get("a").steps().getFirst().timing().attempts()).isEqualTo(1);
  }

  private static NextStep inDoubt(String runbook) {
    var story = new Story(runbook);
    story.submit("a");
    story.endWrite(new Outcome.Unknown("500", 0));
    return requireNonNull(story.get("a").remarks().next());
  }
}
