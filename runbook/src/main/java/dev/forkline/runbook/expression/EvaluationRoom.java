package dev.forkline.runbook.expression;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a node's dear evaluations may hold together. Each takes room as it goes, and keeps
 * it until it ends. Those that find none wait in line, and one at a time goes on beyond the room,
 * so that they cannot all wait for each other. No result depends on it. Thread-safe.
 */
public final class EvaluationRoom {
  /** Room is handed out in these. The first is free, so a small evaluation never waits. */
  private static final int BLOCK_BYTES = 4 << 20;

  private static final ScopedValue<Claim> CURRENT = ScopedValue.newInstance();

  private final Semaphore blocks;
  private final Semaphore overdraft = new Semaphore(1, true);

  public EvaluationRoom(long bytes) {
    blocks = new Semaphore(Math.toIntExact(bytes / BLOCK_BYTES));
  }

  /** Has all that {@code work} evaluates take its room here, which may block this thread. */
  public <T> T house(Supplier<T> work) {
    var claim = new Claim();
    try {
      return ScopedValue.where(CURRENT, claim).call(work::get);
    } finally {
      blocks.release(claim.taken);
      overdraft.release(claim.overdraws ? 1 : 0);
    }
  }

  /** Takes room for a tree that is about to be parsed, and that goes before the next one comes. */
  public static void parseHere(long heapBytes) {
    Claim claim = current();
    if (claim != null && heapBytes > claim.largestTree) {
      claim.take(heapBytes - claim.largestTree);
      claim.largestTree = heapBytes;
    }
  }

  static @Nullable Claim current() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /** One evaluation's part of the room. */
  final class Claim {
    private long spareBytes = BLOCK_BYTES;
    private long largestTree;
    private int taken;
    private boolean overdraws;

    void take(long bytes) {
      spareBytes -= bytes;
      if (spareBytes >= 0 || overdraws) {
        return;
      }
      int wanted = Math.toIntExact(Math.ceilDiv(-spareBytes, BLOCK_BYTES));
      if (blocks.tryAcquire(wanted)) {
        taken += wanted;
        spareBytes += (long) wanted * BLOCK_BYTES;
      } else {
        overdraft.acquireUninterruptibly();
        overdraws = true;
        blocks.release(taken); // It needs none now, and those behind it may.
        taken = 0;
      }
    }
  }
}
