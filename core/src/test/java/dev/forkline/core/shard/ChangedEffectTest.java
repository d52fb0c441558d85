package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import org.junit.jupiter.api.Test;

class ChangedEffectTest {
  @Test
  void aMendedUrlCountsAlsoIfTheReadBecomesALiveOne() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    story.stage.redefine("logs", "url", "http://127.0.0.1/mended");
    story.stage.redefine("logs", "effect", "live-read");

    story.end(story.reads.getLast(), new Outcome.Unknown("500", 0));
    story.pass(5000);

    assertThat(story.reads.getLast().call().tool().toString()).contains("/mended");
  }
}
