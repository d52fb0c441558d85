package dev.forkline.bench.workload;

import java.util.Arrays;

/** Draws ranks from 0, of which the first are by far the likeliest. */
final class Zipf {
  private final double[] totals;

  Zipf(int count, double exponent) {
    totals = new double[count];
    for (int i = 0; i < count; i++) {
      totals[i] = (i == 0 ? 0 : totals[i - 1]) + 1 / Math.pow(i + 1, exponent);
    }
  }

  int rank(Draw draw) {
    int found = Arrays.binarySearch(totals, draw.fraction() * totals[totals.length - 1]);
    return found < 0 ? -found - 1 : found;
  }
}
