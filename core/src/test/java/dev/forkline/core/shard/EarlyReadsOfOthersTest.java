package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two workflows are held up in their first step, and a third needs one of a tool's two places. */
class EarlyReadsOfOthersTest {
  private static boolean pagesByItsDeadline(boolean othersReadEarly) {
    var story =
        new Story(
            """
            deadline: 20s
            steps: [{id: judge, tool: owners}, {id: look, tool: logs}, {id: act, tool: page}]
            """);
    story.stage.redefine("logs", "max_concurrency", 2);
    story.stage.redefine("logs", "timeout", "1m");
    story.stage.sure = true;
    story.stage.planning = othersReadEarly;
    for (String other : List.of("x", "y")) {
      story.submit(other);
      if (othersReadEarly) {
        story.guess(other, "look", "{}");
      }
    }
    story.stage.planning = false;
    story.submit("w");

    // Their reads take longer than its deadline.
    story.permits.full = story.readsOf("look").size() == 2;
    story.reply("judge", "1");
    story.readsOf("look").stream()
        .filter(read -> read.call().workflow().equals(Story.key("w")))
        .forEach(read -> story.end(read, Story.success("2")));
    story.pass(20_000);

    return !story.writes.isEmpty();
  }

  @Test
  void inASerialRunItPages() {
    assertThat(pagesByItsDeadline(false)).isTrue();
  }

  @Test
  @KnownBug("UL1")
  void andTheirEarlyReadsLeaveItAPlace() {
    assertThat(pagesByItsDeadline(true)).isTrue();
  }
}
