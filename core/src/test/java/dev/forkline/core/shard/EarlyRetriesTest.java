package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

class EarlyRetriesTest {
  @Test
  void thereAreNoneAndTheTurnBeginsAfresh() {
    var story = new Story("steps: [{id: tell, tool: chat}, {id: look, tool: logs}]");
    story.stage.holding = true;
    story.submit("a");
    story.stage.sure = true;

    for (int second = 0; second < 40; second++) {
      story.pass(1_000);
      story.guess("a", "look", "{}");
      story.end(story.reads.getLast(), new Outcome.Unknown("503", 0));
    }
    assertThat(story.reads).hasSize(1);

    story.stage.holding = false;
    story.pass(2_000);
    story.endWrite(Story.success("{}"));
    story.reply("look", "1");
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }
}
