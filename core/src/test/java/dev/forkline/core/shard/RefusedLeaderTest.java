package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import org.junit.jupiter.api.Test;

/** A worker goes back to an earlier term that keeps asking, so a deposed leader must not. */
class RefusedLeaderTest {
  @Test
  void itAsksAgainOnlyOnceItHasCommitted() {
    var story = new Story("steps: [{id: look, tool: logs, retry_for: 1m}]");
    story.submit("a");
    story.replicating = false;
    story.end(story.reads.getLast(), new Outcome.NotSent());
    for (int second = 0; second < 120; second++) {
      story.pass(1_000);
    }
    assertThat(story.readsOf("look")).hasSize(1);

    story.replicating = true;
    story.pass(10);
    assertThat(story.readsOf("look")).hasSize(2);
  }
}
