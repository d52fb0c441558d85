package dev.forkline.core.speculation;

import static dev.forkline.core.speculation.Latency.SAMPLES;

/** Rows of equally likely times. They count ticks, since integers are far quicker to compare. */
final class Samples {
  private static final int TICKS_PER_MILLI = 4;

  /** Over two hours. A chain of all the steps within reach, each this long, still fits an int. */
  private static final int MAX_TICKS = Integer.MAX_VALUE / (2 * GuessableFacets.REACH + 2);

  private Samples() {}

  static int ticks(double millis) {
    return Math.clamp(Math.round(millis * TICKS_PER_MILLI), 0, MAX_TICKS);
  }

  static void raise(int[] times, int[] floors) {
    for (int sample = 0; sample < SAMPLES; sample++) {
      times[sample] = Math.max(times[sample], floors[sample]);
    }
  }

  static void add(int[] times, int[] more) {
    for (int sample = 0; sample < SAMPLES; sample++) {
      times[sample] += more[sample];
    }
  }

  static double meanMillis(int[] times) {
    long sum = 0;
    for (int time : times) {
      sum += time;
    }
    return meanMillis(sum);
  }

  static double meanMillis(long sumOfRow) {
    return (double) sumOfRow / (SAMPLES * TICKS_PER_MILLI);
  }
}
