package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** No backup has a secret, so a restored cluster cannot know the bytes that one was part of. */
class RestoredSecretTest {
  @Test
  void aWriteWithASecretInAHeaderKeepsItsKey() {
    assertThat(keysOfTwoAttempts("headers")).isEqualTo(1);
  }

  @Test
  @KnownBug("F414")
  void oneWithASecretInItsBodyDoesNotLeaveUncheckedUnderTheOldKey() {
    assertThat(keysOfTwoAttempts("body")).isEqualTo(2);
  }

  private static long keysOfTwoAttempts(String place) {
    var story = new Story("steps: [{id: act, tool: ticket}]");
    story.stage.redefine("ticket", place, Map.of("key", "${{ secrets.ROUTING }}"));
    story.submit("a");
    story.restore(story.batches.size());
    story.resolve("a", "act", story.doubt("a").attempt(), null, false);

    assertThat(story.writes).hasSize(2);
    return story.writes.stream().map(write -> write.call().idempotencyKey()).distinct().count();
  }
}
