package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThrottledRetriesTest {
  @ParameterizedTest
  @CsvSource({
    "logs, true, 0, 4",
    "page, true, 0, 4",
    "logs, true, 1, 2",
    "page, true, 1, 2",
    "logs, false, 0, 2",
    "page, false, 0, 2"
  })
  void pausesGrowFasterAfterA429ThatNamesNoTime(
      String tool, boolean throttled, long retryAfterMillis, int factor) {
    var story = new Story("steps: [{id: one, tool: %s, retry_for: 1m}]".formatted(tool));
    var refusal = new Outcome.NotApplied("refused", retryAfterMillis, throttled);
    story.submit("a");
    story.pass(1);

    long longest = 200;
    for (int sent = 1; sent <= 3; sent++, longest *= factor) {
      long refusedAt = story.now();
      if (tool.equals("page")) {
        story.endWrite(refusal);
      } else {
        story.end(story.reads.getLast(), refusal);
      }
      while (story.reads.size() + story.writes.size() == sent && story.now() < refusedAt + 10_000) {
        story.pass(1);
      }
      assertThat(story.now() - refusedAt).isBetween(longest / 2, longest + 1);
    }
  }
}
