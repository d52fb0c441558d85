package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

/** One of a tool's two places has a step's hung attempt, and a later step may have the other. */
class RetryBehindAnEarlyReadTest {
  private static Story queuedFor20Seconds(String laterTool) {
    var story =
        new Story(
            "steps: [{id: a, tool: logs, timeout: 1s}, {id: b, tool: %s, args: {of: b}}]"
                .formatted(laterTool));
    story.stage.redefine("logs", "max_concurrency", 2);
    story.stage.redefine("logs", "timeout", "1m");
    story.stage.sure = true;
    story.submit("w");
    story.guess("w", "b", "{'of': 'b'}");
    story.stage.planning = false;
    story.permits.full = true;
    story.permits.guessed = laterTool.equals("logs");
    story.pass(1_000);
    story.report(new FromWorker.ReadOverdue(story.readsOf("a").getFirst().call().id()));
    story.pass(20_000);
    return story;
  }

  @Test
  void thatWaitUsesNoneOfItsTime() {
    Story story = queuedFor20Seconds("logs");
    story.reply("b", "2");
    story.permits.guessed = false;
    story.pass(1_000);

    story.admit();
    story.pass(100);
    story.reply("a", "1");

    assertThat(story.status("w")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void whichRunsOnOnceThatReadHasEnded() {
    Story story = queuedFor20Seconds("logs");
    story.reply("b", "2");
    story.permits.guessed = false;

    story.pass(5_000);

    assertThat(story.status("w")).isEqualTo(Status.FAILED);
  }

  @Test
  void aReadAtAnotherToolExcusesNothing() {
    assertThat(queuedFor20Seconds("owners").status("w")).isEqualTo(Status.FAILED);
  }
}
