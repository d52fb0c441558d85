package dev.forkline.worker.call;

import dev.forkline.runbook.expression.WorkRation;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the work for calls that one thread does by itself: each piece, and also their share of its
 * time, or a thousand replies at once would hold up a worker's heartbeat.
 */
final class QuickWork {
  /** Enough for an expression to go through a small reply a few times. */
  private static final long RATION = 256 << 10;

  private static final long RATION_NANOS = 2_000_000;
  private static final long MAX_SAVED_NANOS = 50_000_000;

  private final LongSupplier nanos;
  private long savedNanos = MAX_SAVED_NANOS;
  private long savedAt;

  QuickWork(LongSupplier nanos) {
    this.nanos = nanos;
    savedAt = nanos.getAsLong();
  }

  /** Null if it was too much. So it must have no effect. */
  <T> @Nullable T attempt(Supplier<T> work) {
    long began = nanos.getAsLong();
    savedNanos = Math.min(MAX_SAVED_NANOS, savedNanos + (began - savedAt) / 2);
    savedAt = began;
    if (savedNanos <= 0) {
      return null;
    }
    var ration = new WorkRation(RATION, () -> nanos.getAsLong() - began > RATION_NANOS);
    T result = ration.feed(work);
    savedNanos -= nanos.getAsLong() - began;
    return ration.hasRunOut() ? null : result;
  }
}
