package dev.forkline.core.growth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Fact;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CratesTest {
  private final Crates crates =
      new Crates(IntStream.range(1, 16).boxed().toList(), 16, 100 * Crates.FACT_BYTES);

  @Test
  void manyChildrenAreSentMoreAtOnceButNoneMoreThanOneCrate() {
    assertThat(factsThatFit(1)).isEqualTo(100);
    assertThat(factsThatFit(15)).isEqualTo(400);
    assertThat(factsThatFit(2)).isEqualTo(199);
  }

  private int factsThatFit(int children) {
    int count = 0;
    while (crates.room() > 0) {
      crates.add(1 + count++ % children, new Fact.Emptied(), 0);
    }
    var _ = crates.take();
    return count;
  }
}
