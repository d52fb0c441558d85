package dev.forkline.core.worker;

/** Splits the age of one call into its tool's time, and the worker's own stalls and waits. */
final class CallTimer {
  private final RunningClock clock;
  private final Waits waits = new Waits();
  private final long stalledBeforeMillis;
  private final long startedAt;

  CallTimer(RunningClock clock, long now) {
    this.clock = clock;
    stalledBeforeMillis = clock.stalledMillis();
    startedAt = now;
  }

  void waitBegan(long now) {
    waits.begin(clock.at(now));
  }

  void waitEnded(long now) {
    waits.end(clock.at(now));
  }

  /**
   * What it waited for has failed, such as a token or a server's start. That is the tool's time.
   */
  void waitFailed() {
    waits.dropOpen();
  }

  boolean isWaiting() {
    return waits.isWaiting();
  }

  /** Waits run on the running clock, so a stall during one counts once. */
  long ownMillis(long now) {
    return clock.stalledMillis() - stalledBeforeMillis + waits.millis(clock.at(now));
  }

  long toolMillis(long now) {
    return Math.max(0, now - startedAt - ownMillis(now));
  }
}
