package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * After its worker was killed and its deadline has passed, only a person's word repeats a write.
 */
class DeadSenderTest {
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aResumeSendsItAgainOnlyIfItWasResolvedAsNotApplied(boolean applied, boolean elections) {
    var story =
        new Story("deadline: 3s\nsteps: [{id: wake, tool: page}, {id: look, tool: health}]");
    Runnable elect = elections ? story::failOver : () -> {};
    story.stage.planning = false;
    story.submit("a");
    story.pass(10_000);
    assertThat(story.resolve("a", "wake", 1, null, false)).isInstanceOf(Reply.Refused.class);
    elect.run();
    story.stage.workerStopped = true;
    story.pass(2_000);
    story.stage.workerStopped = false;
    story.resolve("a", "wake", 1, applied ? "{}" : null, false);
    elect.run();
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writes).hasSize(1);

    story.ask(new Request.Resume(Story.key("a"), "test"));
    elect.run();
    story.ask(new Request.Resume(Story.key("a"), "test"));
    story.pass(1_000);

    assertThat(story.writes).hasSize(applied ? 1 : 2);
  }
}
