package dev.forkline.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ComebacksTest {
  private long now;
  private final Comebacks comebacks = new Comebacks(() -> now);

  @Test
  void aCrowdIsSpreadOverTenSecondsAndALaterClientWaitsOne() {
    long[] seconds = LongStream.generate(comebacks::nextSeconds).limit(5_000).toArray();

    assertThat(seconds).isSorted().startsWith(1).endsWith(10);
    assertThat(LongStream.of(seconds).filter(wait -> wait == 3)).hasSize(200);

    now += 10_000;
    assertThat(comebacks.nextSeconds()).isOne();
  }
}
