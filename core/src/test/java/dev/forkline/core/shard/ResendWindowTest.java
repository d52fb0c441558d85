package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.WorkerId;
import org.junit.jupiter.api.Test;

class ResendWindowTest {
  @Test
  void aResendMustBeOverBeforeItsToolForgetsTheFirstAttempt() {
    var story = new Story("steps: [{id: act, tool: ticket}]");
    story.submit("a");
    long firstAt = story.stage.clockMillis(new WorkerId("w", "1"));
    story.pass(5_000);

    story.endWrite(new Outcome.Unknown("502", 0));
    story.pass(1_000);

    assertThat(story.writes)
        .extracting(write -> write.call().cutAt())
        .containsExactly(null, firstAt + 60_000);
  }
}
