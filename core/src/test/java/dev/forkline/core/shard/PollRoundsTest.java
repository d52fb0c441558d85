package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class PollRoundsTest {
  private static Story started(String times) {
    var story = new Story("steps: [{id: look, tool: health, until: output.ok, " + times + "}]");
    story.stage.planning = false;
    story.submit("a");
    return story;
  }

  @Test
  void theCallsOwnTimeDoesNotCostAPollItsLastRound() {
    var story = started("every: 10s, for: 20s");
    for (int round = 0; round < 3; round++) {
      assertThat(story.status("a")).isEqualTo(Status.RUNNING);
      story.pass(50);
      var no = Story.success("{'ok': false}");
      story.report(new FromWorker.ReadEnded(story.reads.get(round).call().id(), no, 50));
      story.pass(10_000);
    }

    assertThat(story.get("a").steps().getFirst().error()).endsWith("after 3 tries");
  }

  @Test
  void noRoundTakesAReplyFromBeforeTheLastOneWasAnswered() {
    var story = started("every: 15s, for: 5m");
    story.storedAs = new OlderRecords(Formats.SECOND);
    story.reply("look", "{'ok': false}");
    story.pass(15_000);
    ToWorker.Read second = story.reads.getLast();

    // Its worker is slow to tell the new leader, which counts the rounds from the start.
    story.elect();
    story.pass(3_000);
    story.reply("look", "{'ok': false}");
    var held =
        new FromWorker.HeldRead(
            second.call().id(), second.version(), false, 3_000, Story.success("{'ok': true}"), 10);
    story.report(new FromWorker.Holding(0, 2, List.of(held)));
    story.pass(15_000);

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    assertThat(story.reads).hasSize(4);
  }
}
