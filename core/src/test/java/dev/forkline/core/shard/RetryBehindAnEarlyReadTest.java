package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import dev.forkline.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    story.pass(1_000);
    story.report(new FromWorker.ReadOverdue(story.readsOf("a").getFirst().call().id()));
    story.pass(20_000);
    return story;
  }

  @Test
  void thatWaitUsesNoneOfItsTime() {
    Story story = queuedFor20Seconds("logs");
    story.reply("b", "2");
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

    story.pass(5_000);

    assertThat(story.status("w")).isEqualTo(Status.FAILED);
  }

  @Test
  void aReadAtAnotherToolExcusesNothing() {
    assertThat(queuedFor20Seconds("owners").status("w")).isEqualTo(Status.FAILED);
  }

  /** Every call hangs, and keeps one of the two places. */
  private static Story after10SecondsOfAnOutage(boolean readsEarly) {
    var story =
        new Story(
            """
            on_failure: {tool: page}
            steps: [{id: a, tool: logs, timeout: 1s}, {id: b, tool: logs, args: {of: b}}]
            """);
    story.stage.redefine("logs", "max_concurrency", 2);
    story.stage.redefine("logs", "timeout", "30s");
    story.stage.sure = true;
    story.submit("w");
    if (readsEarly) {
      story.guess("w", "b", "{'of': 'b'}");
    }
    story.stage.planning = false;
    for (int second = 0; second < 10; second++) {
      story.permits.full = story.reads.size() == 2;
      story.report(new FromWorker.ReadOverdue(story.readsOf("a").getLast().call().id()));
      story.pass(1_000);
    }
    story.admit();
    return story;
  }

  @ParameterizedTest
  @CsvSource({"logs, 1", "scarce, 2"})
  void thatReadsOwnRetryWaitsForTheStepIfTheyShareALimit(String laterTool, int attempts) {
    var story =
        new Story(
            """
            steps:
              - {id: a, tool: logs, timeout: 1s}
              - {id: b, tool: %s, args: {of: b}}
              - {id: c, tool: logs, args: {of: c}}
            """
                .formatted(laterTool));
    story.stage.redefine("logs", "max_concurrency", 9);
    story.stage.sure = true;
    story.submit("w");
    story.guess("w", "b", "{'of': 'b'}");
    story.report(new FromWorker.ReadOverdue(story.readsOf("a").getFirst().call().id()));
    story.end(story.readsOf("b").getFirst(), new Outcome.Unknown("503", 0));
    story.pass(1_000);

    story.guess("w", "b", "{'of': 'b'}");
    story.guess("w", "c", "{'of': 'c'}");
    assertThat(story.readsOf("b")).hasSize(attempts);
    assertThat(story.readsOf("c")).hasSize(1);

    story.reply("a", "1");
    assertThat(story.readsOf("b")).hasSize(2);
  }

  @Test
  void aSerialRunPagesOnceItsRetriesAreOver() {
    assertThat(after10SecondsOfAnOutage(false).writes).hasSize(1);
  }

  @Test
  @KnownBug("XR6")
  void andAnEarlyReadThatHangsDoesNotDelayThat() {
    assertThat(after10SecondsOfAnOutage(true).writes).hasSize(1);
  }
}
