package dev.forkline.bench.neighbour;

/** One line of the verdict. */
record Goal(String what, double value, String bound, double limit, boolean met) {
  static Goal atMost(String what, double value, double limit) {
    return new Goal(what, value, "at most", limit, value <= limit);
  }

  static Goal none(String what, long count) {
    return atMost(what, (double) count, 0);
  }

  static Goal atLeast(String what, double value, double limit) {
    return new Goal(what, value, "at least", limit, value >= limit);
  }
}
