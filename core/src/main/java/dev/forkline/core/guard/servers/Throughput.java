package dev.forkline.core.guard.servers;

/** How many calls have been answered in a millisecond, over some rounds. */
final class Throughput {
  private final double memoryRounds;
  private final RoundClock clock = new RoundClock();
  private double calls;
  private double millis = 1;

  Throughput(double memoryRounds) {
    this.memoryRounds = memoryRounds;
  }

  void add(int answered, double roundMillis, long now) {
    double rounds = clock.rounds(roundMillis, now);
    double kept = 1 - rounds / memoryRounds;
    calls = calls * kept + answered;
    millis = millis * kept + rounds * roundMillis;
  }

  double get() {
    return calls / millis;
  }

  /** Whether it is lower than that, by more than chance. */
  boolean isBelow(double perMillisecond) {
    return calls + Math.sqrt(calls) < perMillisecond * millis;
  }
}
