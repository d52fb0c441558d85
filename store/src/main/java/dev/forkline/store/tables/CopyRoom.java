package dev.forkline.store.tables;

import java.util.function.LongSupplier;

/**
 * How much a node's compactions may copy. A file that a snapshot links to stays on the disk beside
 * its copy, until that shard's next snapshot.
 */
public final class CopyRoom {
  /** With their copies, the stores stay within so much of the budget. */
  private static final double MOST_OF_BUDGET = 1.2;

  /** Stores that are over their budget must still get thinner. */
  private static final double LEAST_OF_BUDGET = 0.125;

  /** Below this much room, or a third of a smaller disk, other work begins to give way. */
  private static final long PLENTY_BYTES = 2L << 30;

  private static final long SUBMISSIONS_STOP_BYTES = 256 << 20;
  private static final long REPLICAS_START_BYTES = 32 << 20;
  private static final int PARTS_OF_SCARCE_ROOM = 8;

  private final long budgetBytes;
  private final long plentyBytes;
  private final LongSupplier freeBytes;
  private final LongSupplier copiedBytes;
  private volatile long storedBytes;

  /** {@code copiedBytes} are those of all the node's copies whose originals are still there. */
  public CopyRoom(
      long budgetBytes, long diskBytes, LongSupplier freeBytes, LongSupplier copiedBytes) {
    this.budgetBytes = budgetBytes;
    plentyBytes = Math.min(PLENTY_BYTES, diskBytes / 3);
    this.freeBytes = freeBytes;
    this.copiedBytes = copiedBytes;
  }

  /** Says what the stores and their snapshots take beside those copies. */
  public void beside(long bytes) {
    storedBytes = bytes;
  }

  /** Whether files that hold so much may be copied now. */
  public boolean allows(long keptBytes, long releasedBytes) {
    long copied = copiedBytes.getAsLong();
    double byBudget =
        Math.max(MOST_OF_BUDGET * budgetBytes - storedBytes, LEAST_OF_BUDGET * budgetBytes);
    if (copied > 0 && copied + keptBytes > byBudget) {
      return false;
    }
    long free = freeBytes.getAsLong();
    long floor = releasedBytes >= keptBytes ? REPLICAS_START_BYTES : SUBMISSIONS_STOP_BYTES;
    return free - keptBytes >= Math.max(plentyBytes, floor)
        || copied + keptBytes <= (free - floor) / PARTS_OF_SCARCE_ROOM;
  }
}
