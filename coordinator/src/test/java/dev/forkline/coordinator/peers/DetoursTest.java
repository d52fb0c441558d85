package dev.forkline.coordinator.peers;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DetoursTest {
  record Word(String text) {}

  private static final PeerQuestion<Word, Word> ECHO =
      new PeerQuestion<>("echo", Word.class, Word.class);

  @AutoClose private final Trio trio = new Trio();

  DetoursTest() throws IOException {
    trio.mesh("b").answer(ECHO, word -> completedFuture(word));
    trio.mesh("b").claim(7, 1);
  }

  @Test
  void theEndsOfABrokenLinkNeverLoseEachOtherAndAnOpenQuestionIsGivenUpSoon() {
    trio.cut("a", "b");
    CompletableFuture<Word> lost = ask();

    for (int pulse = 0; pulse < Neighbour.SILENT_PULSES; pulse++) {
      trio.pulse(1);
      assertThat(trio.mesh("a").leader(7)).isEqualTo("b");
    }

    assertThat(lost).isCompletedExceptionally();
    assertThat(ask()).isCompletedWithValue(new Word("hello"));
    trio.pulse(100);
    assertThat(ask()).isCompletedWithValue(new Word("hello"));
  }

  @Test
  void aMendedLinkIsUsedAgain() {
    trio.cut("a", "b");
    trio.pulse(50);
    trio.mendAll();
    trio.pulse(50);

    trio.cut("a", "c");

    assertThat(ask()).isCompletedWithValue(new Word("hello"));
  }

  @Test
  void aNodeThatNobodyHearsIsLost() {
    trio.cut("a", "b");
    trio.pulse(50);
    trio.cut("b", "c");
    trio.pulse(Neighbour.SILENT_PULSES + 1);

    assertThat(trio.mesh("a").live()).containsExactly("a", "c");
    assertThat(ask()).isCompletedExceptionally();
  }

  private CompletableFuture<Word> ask() {
    var answer = trio.mesh("a").ask("b", ECHO, new Word("hello"), 60_000);
    trio.deliver();
    return answer;
  }
}
