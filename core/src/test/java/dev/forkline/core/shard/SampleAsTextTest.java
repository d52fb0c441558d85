package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

/** A sample that is compared as text fails its step, whichever release began its workflow. */
class SampleAsTextTest {
  private final Story story =
      new Story("steps: [{id: look, tool: logs}, {id: wake, tool: page, if: steps.look != 0}]");

  @Test
  void aWorkflowOfAnOlderReleaseFails() {
    story.underFormat(Formats.THIRD, () -> story.submit("a"));
    story.reply("look", "'0'");

    assertThat(story.writes).isEmpty();
    assertThat(story.get("a").steps().getLast().error()).contains("double()");
  }

  @Test
  void aWriteThatTheOlderReleaseSentIsStillRecorded() {
    // It took the text for unequal to 0, and so sent the write as this one does for a 1.
    var third =
        new OlderRecords(
            Formats.THIRD,
            (_, _, value) -> Story.json("1").equals(value) ? Story.json("'0'") : value);
    story.under(
        third,
        () -> {
          story.submit("a");
          story.reply("look", "1");
        });
    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("'0'"));

    story.endWrite(Story.success("1"));

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }
}
