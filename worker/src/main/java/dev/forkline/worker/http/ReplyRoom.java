package dev.forkline.worker.http;

import dev.forkline.runbook.Limits;
import dev.forkline.transport.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The heap that the bodies of replies may fill, from their first byte until they have been read.
 * When it is full, large replies wait in their sockets. One in each lane may always go on, or they
 * could all wait for each other, or for a tool that has stalled. Thread-safe.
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

  /** The lane of all replies over 4 MiB. Until then, a reply's lane is its tool's address. */
  private static final Object LARGE = new Object();

  private record Waiter(Object lane, Runnable readOn) {}

  private final Map<Portion, Waiter> waiting = new LinkedHashMap<>();
  private final Map<Object, Portion> overdrawing = new HashMap<>();
  private long leftBytes;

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
    boolean growTo(int bytes, Address from, Runnable readOn) {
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
        Object lane = bytes > Limits.MAX_OUTPUT_BYTES ? LARGE : from;
        if (leftBytes >= 0 || takeLane(lane)) {
          return true;
        }
        waiting.put(this, new Waiter(lane, readOn));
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
        overdrawing.values().removeIf(this::equals);
        var woken = new ArrayList<Runnable>();
        for (var each = waiting.entrySet().iterator(); each.hasNext(); ) {
          var next = each.next();
          if (leftBytes > 0 || next.getKey().takeLane(next.getValue().lane())) {
            woken.add(next.getValue().readOn());
            each.remove();
          }
        }
        return woken;
      }
    }

    private boolean takeLane(Object lane) {
      return equals(overdrawing.computeIfAbsent(lane, _ -> this));
    }
  }
}
