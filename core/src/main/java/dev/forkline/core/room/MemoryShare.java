package dev.forkline.core.room;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that one budget may use, and what it uses now. Thread-safe. */
public interface MemoryShare {
  /** What it may hold now, with what it holds already. It follows what other budgets hold. */
  long limitBytes();

  long usedBytes();

  /** Says that the budget has taken so much, or given it back if that is negative. */
  void add(long bytes);

  /** The size that the budget aims at. One that can be overdrawn keeps this below its limit. */
  default long capacityBytes() {
    return limitBytes();
  }

  /** Negative if the budget is past its capacity. */
  default long freeBytes() {
    return capacityBytes() - usedBytes();
  }

  /** Has {@code retry} run once, soon, if other budgets may have freed memory by then. */
  default void remind(Runnable retry) {}

  /** One whose limit never changes. */
  static MemoryShare fixed(long limitBytes) {
    return fixed(limitBytes, limitBytes);
  }

  /** The same, for a budget that can be overdrawn. */
  static MemoryShare fixed(long capacityBytes, long limitBytes) {
    return new Fixed(capacityBytes, limitBytes, new AtomicLong());
  }

  /** See {@link #fixed}. */
  record Fixed(long capacityBytes, long limitBytes, AtomicLong used) implements MemoryShare {
    @Override
    public long usedBytes() {
      return used.get();
    }

    @Override
    public void add(long bytes) {
      used.addAndGet(bytes);
    }
  }
}
