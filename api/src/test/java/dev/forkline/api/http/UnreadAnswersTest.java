package dev.forkline.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.room.MemoryShare;
import org.junit.jupiter.api.Test;

/** Here a connection that is cut off lingers, as it does while its event loop is behind. */
class UnreadAnswersTest {
  private static final int ANSWER_BYTES = 30_000;

  private final UnreadAnswers backlog = new UnreadAnswers(MemoryShare.fixed(100 * ANSWER_BYTES));

  @Test
  void answersThatAreDroppedForAGreedyClientTakeNoRoomFromAnother() {
    assertThat(isCutOffWith(1_000)).isTrue();

    assertThat(isCutOffWith(10)).isFalse();
  }

  @Test
  void atTheBoundAClientGetsOneAnswerAtATime() {
    for (int i = 0; i < 3; i++) {
      assertThat(isCutOffWith(1_000)).isTrue();
    }

    assertThat(isCutOffWith(1)).isFalse();
    assertThat(isCutOffWith(2)).isTrue();
  }

  private boolean isCutOffWith(int answers) {
    UnreadAnswers.Account account = backlog.open(() -> {});
    for (int i = 0; i < answers; i++) {
      var _ = account.hold(ANSWER_BYTES);
    }
    return account.isClosed();
  }
}
