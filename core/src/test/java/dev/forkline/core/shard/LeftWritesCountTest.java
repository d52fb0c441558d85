package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import org.junit.jupiter.api.Test;

/** The node is told of the writes that stay on its heap when their workflows have ended. */
class LeftWritesCountTest {
  @Test
  void aDoubtThatKeepsItsKeyCountsUnderEachLeaderUntilItIsResolved() {
    var story =
        new Story(
            "steps: [{id: act, tool: page, idempotency_key: k, idempotency_window: 1h, on_doubt: continue}]");
    story.submit("a");
    assertThat(story.time.leftBytes).isZero();
    story.endWrite(new Outcome.Unknown("no reply", 0));
    assertThat(story.time.live).isZero();
    assertThat(story.time.leftBytes).isPositive();

    story.time.leftBytes = 0;
    story.failOver();
    assertThat(story.time.leftBytes).isPositive();

    story.resolve("a", "act", 1, null, false);
    story.pass(120_000);
    assertThat(story.time.leftBytes).isZero();
  }

  @Test
  void aNoticeCountsUntilItHasBeenDelivered() {
    var story = new Story("steps: [{id: act, tool: page}]\non_failure: {tool: page}");
    story.submit("a");
    story.endWrite(new Outcome.Rejected("no", false));
    assertThat(story.time.live).isZero();
    assertThat(story.time.leftBytes).isPositive();

    story.endWrite(Story.success("{}"));
    assertThat(story.time.leftBytes).isZero();
  }
}
