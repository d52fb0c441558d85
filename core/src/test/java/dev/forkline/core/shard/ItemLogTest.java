package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How the finished items of a {@code for_each} write reach the log. */
class ItemLogTest {
  private static Story writing(int items) {
    return new Story(
        "steps: [{id: act, tool: page, for_each: %s, args: {n: '${{ item }}'}}]"
            .formatted(IntStream.range(0, items).boxed().toList()));
  }

  @Test
  void thousandRepliesOfFourKilobytesLogUnderTwentyMegabytes() {
    Story story = writing(1000);
    story.submit("a");
    Outcome reply = Story.success("'" + "x".repeat(4096) + "'");
    for (int item = 0; item < 1000; item++) {
      story.endWrite(reply);
    }
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.batches.stream().mapToLong(batch -> Codec.encode(batch).length).sum())
        .isLessThan(20_000_000);
  }

  @Test
  void itemsSurviveANewLeaderAndAResume() {
    Story story = writing(5);
    story.submit("a");
    story.endWrite(Story.success("0"));
    story.failOver();
    story.replicating = false;
    story.endWrite(Story.success("1"));
    story.stage.holding = true;
    story.replicating = true;
    story.pass(1);
    story.failOver();
    story.stage.holding = false;
    story.pass(1000);
    story.endWrite(Story.success("2"));
    story.endWrite(new Outcome.Rejected("400", false));
    story.ask(new Request.Resume(Story.key("a"), "test"));
    story.failOver();
    story.endWrite(Story.success("3"));
    story.endWrite(Story.success("4"));
    assertThat(story.get("a:r1").steps().getFirst().output()).isEqualTo(Story.json("[0,1,2,3,4]"));
  }
}
