package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader runs on, while the threads that would bring it a worker's answers are held up. */
class DeafLeaderTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoubtsNothingUntilItListensAgain(boolean senderHasExited) {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.submit("a");
    story.stage.deafMillis = 1_000;
    story.stage.workerStopped = senderHasExited;

    story.pass(60_000);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    story.stage.deafMillis = 0;
    story.pass(6_000);
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }
}
