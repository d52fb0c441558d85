package dev.forkline.coordinator.admission;

import java.util.Arrays;

/** The median of the last few readings, so that a burst or a collection is no overload. */
final class Median {
  private final double[] readings = new double[5];
  private int next;

  double with(double reading) {
    readings[next] = reading;
    next = (next + 1) % readings.length;
    double[] sorted = readings.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }
}
