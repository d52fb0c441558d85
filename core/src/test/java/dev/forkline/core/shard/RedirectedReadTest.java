package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A 303 would turn an early POST into a GET, which a cache may keep. */
class RedirectedReadTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsMadeOnceMoreInItsTurnAtNoCostToItsRetries(boolean turnComesFirst) {
    var story =
        new Story("steps: [{id: who, tool: owners}, {id: look, tool: logs, retry_for: 0s}]");
    story.stage.sure = true;
    story.submit("a");
    story.guess("a", "look", "{}");
    if (turnComesFirst) {
      story.reply("who", "1");
    }
    story.end(story.readsOf("look").getFirst(), Outcome.awaitingItsTurn());
    story.pass(2_000);
    if (!turnComesFirst) {
      story.guess("a", "look", "{}");
      story.reply("who", "1");
    }

    assertThat(story.readsOf("look"))
        .extracting(it -> it.call().isEarly())
        .containsExactly(true, false);
    story.reply("look", "1");
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }
}
