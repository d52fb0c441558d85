package dev.forkline.core.room;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A fixed amount of memory for several budgets. Each has a part that is always its own, so budgets
 * whose work depends on each other cannot all wait. The rest is common: a budget borrows from it
 * while it holds more than its own part. So a budget that is busy alone can be large, and all
 * together still fit. Thread-safe.
 */
public final class SharedMemory {
  private final AtomicLong commonBytes;
  private final Set<Runnable> retries = ConcurrentHashMap.newKeySet();

  public SharedMemory(long bytes) {
    commonBytes = new AtomicLong(bytes);
  }

  /** For a budget that takes nothing past its limit, which is never above {@code mostBytes}. */
  public MemoryShare share(long ownBytes, long mostBytes) {
    return new Share(ownBytes, mostBytes, false);
  }

  /** For a {@link ByteBudget}, whose capacity is never above {@code mostBytes}. */
  public MemoryShare overdrawableShare(long ownBytes, long mostBytes) {
    return new Share(ownBytes, mostBytes, true);
  }

  /** Lets the budgets in which work waits look again. Call it several times a second. */
  public void remind() {
    for (Runnable retry : List.copyOf(retries)) {
      retries.remove(retry);
      retry.run();
    }
  }

  private final class Share implements MemoryShare {
    private final long ownBytes;
    private final long mostBytes;
    private final boolean overdrawable;
    private final AtomicLong used = new AtomicLong();

    Share(long ownBytes, long mostBytes, boolean overdrawable) {
      this.ownBytes = ownBytes;
      this.mostBytes = mostBytes;
      this.overdrawable = overdrawable;
      if (commonBytes.addAndGet(-ownBytes) < 0) {
        throw new IllegalArgumentException(
            "The budgets' own parts pass the memory that they share.");
      }
    }

    @Override
    public long limitBytes() {
      long reach = ownBytes + Math.max(0, borrowed(used.get()) + commonBytes.get());
      return Math.min(reach, overdrawable ? 2 * mostBytes : mostBytes);
    }

    /** A third of the limit at least is kept for overdrafts. */
    @Override
    public long capacityBytes() {
      return overdrawable ? Math.min(mostBytes, limitBytes() * 2 / 3) : limitBytes();
    }

    @Override
    public long usedBytes() {
      return used.get();
    }

    @Override
    public void add(long bytes) {
      long after = used.addAndGet(bytes);
      long more = borrowed(after) - borrowed(after - bytes);
      if (more != 0) {
        commonBytes.addAndGet(-more);
      }
    }

    private long borrowed(long usedBytes) {
      return Math.max(0, usedBytes - ownBytes);
    }

    @Override
    public void remind(Runnable retry) {
      retries.add(retry);
    }
  }
}
