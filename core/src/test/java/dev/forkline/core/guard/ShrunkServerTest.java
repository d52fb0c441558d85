package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that has taken a busy spell well is left with 20 slots, and real work for 16. */
class ShrunkServerTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void guessesSoonStopAndStayWithinWhatIsLeft(int namespaces) {
    LongStream.rangeClosed(1, 5).forEach(seed -> play(namespaces, seed));
  }

  private static void play(int namespaces, long seed) {
    var site = new Site(3, "", seed);
    site.namespaces = namespaces;
    site.ownPaths = namespaces > 1;
    site.latency = _ -> site.about(1_000, 0.25);
    offer(site, 30_000, 150);
    site.run(4_000);

    site.queueBeyond(20, () -> site.about(1_000, 0.25));
    site.mostOpen = 0;
    offer(site, 30_000, 14);
    int atFirst = site.mostOpen;
    offer(site, 30_000, 14);
    site.mostOpen = 0;
    offer(site, 120_000, 14);

    assertThat(atFirst).as("seed %d", seed).isLessThan(120);
    assertThat(site.mostOpen).as("seed %d", seed).isLessThan(50);
  }

  /** Each confirmed call comes with a guess. */
  private static void offer(Site site, long millis, int rate) {
    site.run(
        millis,
        rate,
        () -> {
          site.confirmed();
          site.guess(0.9, true);
        });
  }
}
