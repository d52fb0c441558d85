package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.WriteId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes learn of the third format one by one, and a spelling that was called vacant stays so. */
class VacantSpellingTest {
  private static final long WINDOW_MILLIS = 60_000;
  private static final KeyId FORMER = new KeyId("default", "page", Digests.of("cart/null"));
  private static final WriteId AHEAD = new WriteId(Story.key("a"), "n", "wake", 0);
  private static final WriteId BEHIND = new WriteId(Story.key("b"), "m", "wake", 0);
  private static final KeyMessage VACANT = new KeyMessage.Vacant(FORMER, AHEAD);

  private final Story story = new Story("steps: [{id: wake, tool: page}]");

  private void asksUnder(int format) {
    story.stage.format = format;
    story.deliveringKeyMail = false;
    story.on(
        new Event.Told(new KeyMessage.Claim(FORMER, AHEAD, WINDOW_MILLIS, "story", null, true)));
  }

  private Stream<KeyMessage> mail() {
    return story.keyMail.stream().map(it -> requireNonNull(((KeyMessage.Numbered) it).message()));
  }

  @Test
  void aNewLeaderThatHasNotHeardOfTheFormatDoesNotGrantIt() {
    asksUnder(Formats.THIRD);
    assertThat(mail()).containsExactly(VACANT);

    story.stage.format = Formats.SECOND;
    story.failOver();
    story.on(new Event.Told(new KeyMessage.Claim(FORMER, BEHIND, WINDOW_MILLIS)));

    assertThat(story.store().key(FORMER)).isNull();
  }

  @Test
  void theFactIsOneThatOlderNodesStopAt() {
    assertThat(Codec.formatOf(Codec.encode(new Batch(List.of(new Fact.OldClaimsEnded())))))
        .isEqualTo(Formats.THIRD);
  }

  @Test
  void aLeaderThatCannotLogThatYetAnswersOnceItCan() {
    asksUnder(Formats.SECOND);
    story.pass(5000);
    assertThat(story.keyMail).isEmpty();

    story.stage.format = Formats.THIRD;
    story.pass(Backoff.RECHECK_MILLIS);

    assertThat(mail()).containsExactly(VACANT);
  }
}
