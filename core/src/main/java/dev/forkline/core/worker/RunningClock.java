package dev.forkline.core.worker;

/** A worker's clock less the time for which the worker has stood still, which is no call's. */
final class RunningClock {
  private long stalledMillis;

  /** A late worker says so before each event, so this must not depend on how much is open. */
  void stalled(long millis) {
    stalledMillis += millis;
  }

  long stalledMillis() {
    return stalledMillis;
  }

  long at(long now) {
    return now - stalledMillis;
  }
}
