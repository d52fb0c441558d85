package dev.forkline.core.guard.servers;

import dev.forkline.core.guard.servers.ServerMail.Census;

/**
 * The most calls that a server is known to have had open at one moment, and to have answered.
 *
 * <p>The load at a call's send is no such proof. It holds calls that have already ended at another
 * node, and calls that the server has dropped.
 */
final class ProvedLoad {
  static final long TICK_MILLIS = 100;

  /** Of a longer call, only the end counts. */
  static final int TICKS = 256;

  /** The counts of the ticks before {@link #end}, in a ring. */
  private final int[] open = new int[TICKS];

  private long end;
  private int most;

  void add(Census census, long now) {
    long next = Math.floorDiv(now, TICK_MILLIS) + 1;
    for (long tick = Math.max(end, next - TICKS); tick < next; tick++) {
      open[Math.floorMod(tick, TICKS)] = 0;
    }
    end = Math.max(end, next);
    long tick = census.firstTick();
    for (int count : census.open()) {
      if (tick >= end - TICKS && tick < end) {
        int slot = Math.floorMod(tick, TICKS);
        open[slot] += count;
        most = Math.max(most, open[slot]);
      }
      tick++;
    }
  }

  /** Starts from what an earlier ledger has proved. */
  void recall(int proved) {
    most = Math.max(most, proved);
  }

  int most() {
    return most;
  }
}
