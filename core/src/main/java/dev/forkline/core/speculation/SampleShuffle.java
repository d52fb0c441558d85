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

  private static final int ROWS = values().length * GuessableFacets.REACH;

  /** By row and sample, a rank; and by row and rank, the sample. */
  private static final byte[][] RANKS = new byte[ROWS][SAMPLES];

  private static final byte[][] BY_RANK = new byte[ROWS][SAMPLES];

  static {
    for (int row = 0; row < ROWS; row++) {
      int[] ranks = shuffle(row);
      for (int sample = 0; sample < SAMPLES; sample++) {
        RANKS[row][sample] = (byte) ranks[sample];
        BY_RANK[row][ranks[sample]] = (byte) sample;
      }
    }
  }

  /** For each sample, a rank from 0 to {@code SAMPLES - 1}. Nobody may change the array. */
  byte[] ranks(int place) {
    return RANKS[row(place)];
  }

  /** Raises some times to others, in the samples where this, which has these odds, happens. */
  void raise(int place, double odds, int[] times, int[] floors) {
    int count = (int) Math.ceil(odds * SAMPLES - 0.5);
    if (count >= SAMPLES) {
      Samples.raise(times, floors);
      return;
    }
    byte[] samples = BY_RANK[row(place)];
    for (int rank = 0; rank < count; rank++) {
      int sample = samples[rank];
      times[sample] = Math.max(times[sample], floors[sample]);
    }
  }

  @SuppressWarnings("EnumOrdinal") // Only picks a row; nothing is stored.
  private int row(int place) {
    return ordinal() * GuessableFacets.REACH + place;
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
