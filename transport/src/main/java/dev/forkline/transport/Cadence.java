package dev.forkline.transport;

import dev.forkline.core.protocol.FromWorker;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;

/**
 * The tick at which a busy node's threads wake. Waking costs more than most events do, and leaves
 * the caches cold, so they sleep between ticks and then take all that is ready.
 *
 * <p>The tick follows from the calls that end here. It is a small share of how long they take, and
 * there is none unless it would gather several. Thread-safe.
 */
public final class Cadence {
  /**
   * When in a tick each kind of thread wakes, in eighths. Ticks are powers of two, counted by the
   * time of day, so a reply leads to its next call within one if the machines' clocks agree.
   */
  public enum Slot {
    WORKER(0),
    LINKS(2),
    LEADERS(3);

    private final int eighths;

    Slot(int eighths) {
      this.eighths = eighths;
    }
  }

  private static final long MILLI = 1_000_000;
  private static final long WINDOW_NANOS = 500 * MILLI;
  private static final long SHORTEST_MILLIS = 2;
  private static final long LONGEST_MILLIS = 16;

  /** Each call of a chain waits for a tick and a half. */
  private static final int TICKS_IN_A_CALL = 100;

  /** By the harmonic mean, so that slow calls cannot buy a tick that harms many quick ones. */
  private static final int TICKS_IN_A_QUICK_CALL = 32;

  private static final double LEAST_CALLS_IN_A_TICK = 2;

  /** For each second that a call takes. A larger batch saves too little for its delay. */
  private static final int MOST_CALLS_IN_A_TICK = 18;

  /** Or a single call that failed at once would outweigh a thousand others. */
  private static final long QUICKEST_CALL_MILLIS = 30;

  /** Nor may a few that hang. */
  private static final long SLOWEST_CALL_MILLIS = 10_000;

  private final LongSupplier nanos;
  private volatile long windowBegan;
  private volatile long tickNanos;
  private int calls;
  private double speeds;
  private double millis;

  public Cadence(LongSupplier nanos) {
    this.nanos = nanos;
    windowBegan = nanos.getAsLong();
  }

  public void heard(FromWorker report) {
    switch (report) {
      case FromWorker.ReadEnded read -> callEnded(read.tookMillis());
      case FromWorker.WriteEnded write -> callEnded(write.tookMillis());
      default -> {}
    }
  }

  private synchronized void callEnded(long tookMillis) {
    calls++;
    millis += Math.min(tookMillis, SLOWEST_CALL_MILLIS);
    speeds += 1.0 / Math.max(tookMillis, QUICKEST_CALL_MILLIS);
    long lasted = nanos.getAsLong() - windowBegan;
    if (lasted >= WINDOW_NANOS) {
      double mean = millis / calls;
      long affordable =
          (long) Math.min(mean / TICKS_IN_A_CALL, calls / speeds / TICKS_IN_A_QUICK_CALL);
      double batch = MOST_CALLS_IN_A_TICK * Math.max(1, mean / 1000);
      long enough = Math.max(SHORTEST_MILLIS, (long) (batch * lasted / calls / MILLI));
      long tick =
          Math.min(Long.highestOneBit(Math.min(enough, affordable)), LONGEST_MILLIS) * MILLI;
      boolean gathers = (double) calls * tick / lasted >= LEAST_CALLS_IN_A_TICK;
      tickNanos = gathers && tick >= SHORTEST_MILLIS * MILLI ? tick : 0;
      windowBegan += lasted;
      calls = 0;
      speeds = 0;
      millis = 0;
    }
  }

  /** Zero if threads are to wake for each event. */
  public long tickNanos() {
    long tick = tickNanos;
    return tick > 0 && nanos.getAsLong() - windowBegan < 2 * WINDOW_NANOS ? tick : 0;
  }

  /** Zero if there is no tick, and otherwise at most one. */
  public long nanosUntil(Slot slot) {
    long tick = tickNanos();
    return tick == 0
        ? 0
        : tick
            - Math.floorMod(
                ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - tick * slot.eighths / 8,
                tick);
  }
}
