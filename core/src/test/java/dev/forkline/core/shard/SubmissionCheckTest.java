package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SubmissionCheckTest {
  @Test
  void aLeaderThatMayBeDeposedRefusesNothingAsOverloaded() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.stage.refusal = "full";
    story.replicating = false;

    story.send(Story.submission("a", "{}"));

    assertThat(story.answers).isEmpty();
  }

  @Test
  void aStoredRunbookWhoseLiveReadAsksAboutItsStartIsNotPrepared() {
    var story =
        new Story(
            "prepare: true\nsteps: [{id: look, tool: logs}, {id: now, tool: scarce, args: {at: '${{ workflow.started_at }}'}}]");
    story.stage.redefine("scarce", "effect", "live-read");

    Reply reply =
        story.ask(
            new Request.Prepare(
                Story.key("a"), "story", Story.json("{}"), Mode.SPECULATIVE, Map.of(), 0));
    story.pass(100);

    assertThat(reply).isInstanceOf(Reply.Prepared.class);
    assertThat(story.reads).isEmpty();
  }
}
