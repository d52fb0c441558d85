package dev.forkline.core.speculation;

import static dev.forkline.core.speculation.Latency.SAMPLES;

import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The things about a step that {@link SampledFutures} leave to chance. Each has a fixed shuffle of
 * the samples for each step, so that steps draw independently and every run draws alike.
 */
enum SampleShuffle {
  TIME,
  RUNS,
  MISSES,
  FOLLOWS,
  SECOND_ATTEMPT;

  private static final int[][] SHUFFLES =
      IntStream.range(0, values().length * GuessableFacets.REACH)
          .mapToObj(SampleShuffle::shuffle)
          .toArray(int[][]::new);

  /** For each sample, a rank from 0 to {@code SAMPLES - 1}. Nobody may change the array. */
  @SuppressWarnings("EnumOrdinal") // Only picks a row; nothing is stored.
  int[] ranks(int place) {
    return SHUFFLES[ordinal() * GuessableFacets.REACH + place];
  }

  /** Whether something with these odds happens at this rank. */
  static boolean happens(int rank, double odds) {
    return rank + 0.5 < odds * SAMPLES;
  }

  private static int[] shuffle(int seed) {
    return IntStream.range(0, SAMPLES)
        .boxed()
        .sorted(Comparator.comparingLong(rank -> mix(mix(seed * 1_000L + rank + 1))))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private static long mix(long bits) {
    long spread = bits * 0x9E3779B97F4A7C15L;
    return spread ^ (spread >>> 31);
  }
}
