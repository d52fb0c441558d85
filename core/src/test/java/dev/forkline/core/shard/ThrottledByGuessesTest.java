package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that has lately had guesses keeps refusing a read that its workflow can do without. */
class ThrottledByGuessesTest {
  @ParameterizedTest
  @ValueSource(longs = {1_000, 45_000})
  void thePageAfterItStillMeetsTheDeadline(long retryAfterMillis) {
    var story =
        new Story(
            """
            deadline: 30s
            steps: [{id: look, tool: logs, retry_for: 0s, on_error: continue}, {id: act, tool: page}]
            """);
    story.permits.crowded = true;
    story.submit("a");

    for (int tick = 0; tick < 50; tick++) {
      story.end(story.reads.getLast(), new Outcome.NotApplied("429", retryAfterMillis, true));
      story.pass(100);
    }

    assertThat(story.writes).hasSize(1);
    assertThat(story.permits.blamed).isEqualTo(retryAfterMillis > 3_000);
  }
}
