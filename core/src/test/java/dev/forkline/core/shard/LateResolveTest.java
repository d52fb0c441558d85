package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import org.junit.jupiter.api.Test;

/** One resolve settles a doubt for all who shared it within its window, however late it comes. */
class LateResolveTest {
  private final Story story =
      new Story("steps: [{id: wake, tool: page, idempotency_key: k, idempotency_window: 10s}]");

  @Test
  void aSharerTakesTheResolvedOutput() {
    shareADoubtPastItsWindow();

    story.resolve("a", "wake", 1, "{}", false);

    assertThat(story.writes.size()).as("pages").isOne();
  }

  @Test
  void aSharerTakesItUnderANewLeaderToo() {
    shareADoubtPastItsWindow();
    story.failOver();

    story.resolve("a", "wake", 1, "{}", false);

    assertThat(story.writes.size()).as("pages").isOne();
  }

  private void shareADoubtPastItsWindow() {
    story.submit("a");
    story.submit("b");
    story.endWrite(new Outcome.Unknown("502", 0));
    story.pass(5 * 60_000);
  }
}
