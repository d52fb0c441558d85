package dev.forkline.coordinator.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Lets a node's leaders take turns at replicating large values. If all did so at once, each would
 * take many times as long, and so would the small facts of every shard, which commit behind them.
 * Thread-safe.
 */
final class BulkTurns {
  /** About the most that a batch of large values holds. */
  private static final long TURN_BYTES = 4 << 20;

  private static final int CORES_PER_TURN = 4;

  /** A shard whose log has stalled holds the others up for no longer than this. */
  private static final long LONGEST_TURN_MILLIS = 500;

  private final ScheduledExecutorService timer;
  private final Deque<BulkTurn> waiting = new ArrayDeque<>();
  private long freeBytes;

  BulkTurns(int cores, ScheduledExecutorService timer) {
    this.timer = timer;
    freeBytes = TURN_BYTES * Math.max(1, cores / CORES_PER_TURN);
  }

  /** {@code onGrant} must not block. */
  synchronized BulkTurn request(Runnable onGrant) {
    var turn = new BulkTurn(onGrant);
    waiting.add(turn);
    grant();
    return turn;
  }

  private void grant() {
    while (freeBytes > 0 && !waiting.isEmpty()) {
      BulkTurn next = waiting.remove();
      next.granted = true;
      next.bytes = TURN_BYTES;
      freeBytes -= TURN_BYTES;
      timer.schedule(next::end, LONGEST_TURN_MILLIS, MILLISECONDS);
      next.onGrant.run();
    }
  }

  /** One leader's leave to cut one batch with large values. */
  final class BulkTurn {
    private final Runnable onGrant;
    private volatile boolean granted;
    private long bytes;

    private BulkTurn(Runnable onGrant) {
      this.onGrant = onGrant;
    }

    boolean isGranted() {
      return granted;
    }

    /** Gives back what its batch does not need. */
    void keep(long needed) {
      synchronized (BulkTurns.this) {
        long spare = Math.max(0, bytes - needed);
        bytes -= spare;
        freeBytes += spare;
        grant();
      }
    }

    void end() {
      synchronized (BulkTurns.this) {
        waiting.remove(this);
        keep(0);
      }
    }
  }
}
