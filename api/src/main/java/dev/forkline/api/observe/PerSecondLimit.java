package dev.forkline.api.observe;

import java.util.concurrent.TimeUnit;

/** Allows so many of something each second, which keeps its cost flat in a storm. */
final class PerSecondLimit {
  private final int perSecond;
  private long second;
  private int taken;

  PerSecondLimit(int perSecond) {
    this.perSecond = perSecond;
  }

  synchronized boolean take() {
    long now = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    taken = now == second ? taken + 1 : 1;
    second = now;
    return taken <= perSecond;
  }
}
