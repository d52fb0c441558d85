package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.expression.EvaluationRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value that is too large for its node decides nothing. */
class HeapTooSmallTest {
  @Test
  void itsWorkflowIsSetAsideUntilALeaderHasTheHeap() {
    var story = new Story("steps: [{id: act, tool: page, if: 'input.sort()[0] == 1'}]");
    story.quarantine = new Quarantine(_ -> false, _ -> {});
    story.stage.planning = false;
    story.time.ration = 1;
    story.failOver();
    story.ask(Story.submission("a", "[2, 1]"));

    workInTinyHeap(story);
    assertThat(story.get("a")).asString().contains("HeapTooSmall");
    assertThat(story.writes).isEmpty();

    story.failOver();
    story.workAside();
    assertThat(story.writes).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"on_end, on_failure", "on_failure, on_end"})
  void aParkedWorkflowsNoticeThatDoesNotFitIsLostAlone(String large, String sound) {
    var story =
        new Story(
            """
            deadline: 1s
            steps: [{id: look, tool: logs}]
            %s: {tool: chat, args: {first: "${{ input.sort()[0] }}"}}
            %s: {tool: page}
            """
                .formatted(large, sound));
    story.quarantine = new Quarantine(_ -> false, _ -> {});
    story.stage.planning = false;
    story.time.ration = 1;
    story.failOver();
    story.ask(Story.submission("a", "[2, 1]"));
    story.park("a");

    story.pass(1000);
    for (int round = 0; round < 4; round++) {
      workInTinyHeap(story);
    }

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.forOperators).filteredOn(Effect.NoticeLost.class::isInstance).hasSize(1);
    assertThat(story.writtenArgs()).containsExactly("{}");
  }

  @Test
  void aResolvedOutputThatCannotBeCheckedIsRefused() {
    var story = new Story("steps: [{id: act, tool: page}]\noutput: ${{ steps.act.sort() }}");
    story.submit("a");
    story.endWrite(new Outcome.Unknown("no reply", 0));
    story.time.ration = 1;
    long word =
        story.send(
            new Request.Resolve(Story.key("a"), "act", 1, Story.json("[2, 1]"), false, "me"));

    workInTinyHeap(story);

    assertThat(story.answers.get(word)).asString().contains("heap");
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }

  private static void workInTinyHeap(Story story) {
    var _ =
        EvaluationRoom.ofHeap(100)
            .house(
                "team",
                () -> {
                  story.workAside();
                  return story;
                });
    story.pass(10);
  }
}
