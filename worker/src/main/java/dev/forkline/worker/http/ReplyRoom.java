package dev.forkline.worker.http;

import dev.forkline.runbook.Limits;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the bodies of replies may fill, from their first byte until they have been read.
 * When it is full, large replies wait in their sockets. One of them may always go on, or they could
 * all wait for each other. Thread-safe.
 */
public final class ReplyRoom {
  private static final long MIB = 1 << 20;
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** The largest reply that this process takes, which is less than the limit in a small heap. */
  public static final int LARGEST_BYTES =
      Math.clamp(HEAP_BYTES / (24 * MIB) * MIB, Limits.MAX_OUTPUT_BYTES, Limits.MAX_REPLY_BYTES);

  /** The values that an expression may read of such a reply. Each takes up to 300 bytes. */
  public static final long MOST_VALUES = LARGEST_BYTES / 32;

  /** The workers of one process share its heap. */
  public static final ReplyRoom SHARED = new ReplyRoom(HEAP_BYTES / 10);

  /** So much of each reply is not counted, so that ordinary ones never wait or take the lock. */
  static final int FREE_BYTES = 64 << 10;

  private final Map<Portion, Runnable> waiting = new LinkedHashMap<>();
  private long leftBytes;
  private @Nullable Portion overdrawing;

  ReplyRoom(long bytes) {
    leftBytes = bytes;
  }

  /** For one reply of up to this size. */
  public Portion portion(int maxBytes) {
    return new Portion(maxBytes);
  }

  /** What one reply holds. */
  public final class Portion implements AutoCloseable {
    private final int maxBytes;
    private volatile int heldBytes;
    private volatile boolean closed;

    private Portion(int maxBytes) {
      this.maxBytes = maxBytes;
    }

    int maxBytes() {
      return maxBytes;
    }

    /** Returns false if no more should be read until {@code readOn} has run. */
    boolean growTo(int bytes, Runnable readOn) {
      if (bytes <= FREE_BYTES) {
        return true;
      }
      synchronized (ReplyRoom.this) {
        // Noted before the look at closed, so that a close on another thread misses neither.
        int before = heldBytes;
        heldBytes = bytes;
        if (closed) {
          heldBytes = before;
          return true;
        }
        leftBytes -= bytes - before;
        if (leftBytes < 0 && overdrawing == null) {
          overdrawing = this;
        }
        if (leftBytes >= 0 || equals(overdrawing)) {
          return true;
        }
        waiting.put(this, readOn);
        return false;
      }
    }

    @Override
    public void close() {
      closed = true;
      if (heldBytes > 0) {
        giveBack().forEach(Runnable::run);
      }
    }

    /** Returns those who may now read on. */
    private List<Runnable> giveBack() {
      synchronized (ReplyRoom.this) {
        leftBytes += heldBytes;
        heldBytes = 0;
        waiting.remove(this);
        if (equals(overdrawing)) {
          overdrawing = null;
        }
        if (leftBytes > 0) {
          List<Runnable> all = List.copyOf(waiting.values());
          waiting.clear();
          return all;
        }
        if (overdrawing == null && !waiting.isEmpty()) {
          overdrawing = waiting.keySet().iterator().next();
          return List.of(waiting.remove(overdrawing));
        }
        return List.of();
      }
    }
  }
}
