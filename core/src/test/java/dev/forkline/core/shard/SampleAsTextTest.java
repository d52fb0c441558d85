package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

/** A sample that is compared as text fails its step, from the end of the upgrade on. */
class SampleAsTextTest {
  private final Story story =
      new Story("steps: [{id: look, tool: logs}, {id: wake, tool: page, if: steps.look != 0}]");

  @Test
  void aWorkflowThatBeganDuringTheUpgradeFailsAfterIt() {
    story.stage.format = Formats.THIRD;
    story.submit("a");
    story.stage.format = Formats.FOURTH;
    story.reply("look", "'0'");

    assertThat(story.writes).isEmpty();
    assertThat(story.get("a").steps().getLast().error()).contains("double()");
  }

  @Test
  void aWriteThatLeftBeforeItsEndIsStillRecorded() {
    story.stage.format = Formats.THIRD;
    story.submit("a");
    story.reply("look", "'0'");
    story.stage.format = Formats.FOURTH;
    story.failOver();
    story.endWrite(Story.success("1"));

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }
}
