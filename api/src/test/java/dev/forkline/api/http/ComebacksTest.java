package dev.forkline.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ComebacksTest {
  private long now;
  private final Comebacks comebacks = new Comebacks(() -> now);

  @Test
  void aCrowdIsSpreadOverTwentySecondsAndALaterClientWaitsOne() {
    long[] seconds =
        LongStream.generate(() -> comebacks.nextSeconds("storm")).limit(9_000).toArray();

    assertThat(seconds).isSorted().startsWith(1).endsWith(20);
    assertThat(LongStream.of(seconds).filter(wait -> wait == 3)).hasSize(200);

    now += 20_000;
    assertThat(comebacks.nextSeconds("storm")).isOne();
  }

  @Test
  void aNamespaceDoesNotWaitBehindAnothersCrowd() {
    for (int i = 0; i < 9_000; i++) {
      comebacks.nextSeconds("storm");
    }

    assertThat(comebacks.nextSeconds("calm")).isOne();
  }
}
