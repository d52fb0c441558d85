package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.expression.EvaluationRoom;
import org.junit.jupiter.api.Test;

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
