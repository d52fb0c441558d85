package dev.forkline.runbook.expression;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a node's dear evaluations may hold together. Each takes room as it goes, and keeps
 * it until it ends. A namespace gets more only while it holds little beside what is free, so a
 * newcomer finds some. Those that get none wait for it, and one at a time goes on beyond the room,
 * so that they cannot all wait for each other. No result depends on it. Thread-safe.
 */
public final class EvaluationRoom {
  /** Each has so much for nothing, so a small evaluation never waits. */
  private static final int FREE_BYTES = 4 << 20;

  private static final int BLOCK_BYTES = 1 << 20;

  /** A namespace leaves free so many times what it holds. */
  private static final int LEFT_PER_HELD = 2;

  /** No namespace has this name. */
  private static final String URGENT = "";

  private static final ScopedValue<Claim> CURRENT = ScopedValue.newInstance();

  /** A namespace that has evaluations under way. */
  private static final class Share {
    int claims;
    long held;

    /** The lowest is the next to go beyond the room. */
    long turn;

    Share(long turn) {
      this.turn = turn;
    }
  }

  private final Lock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Map<String, Share> shares = new HashMap<>();
  private final List<Claim> waiting = new ArrayList<>();
  private final Heap heap;
  private long heldBytes;
  private long turns;
  private boolean overdrawn;

  /**
   * What the room has of its node's heap.
   *
   * @param onTaken hears of all that evaluations take, beyond the room too, and give back
   */
  public record Heap(LongSupplier roomBytes, LongSupplier mostForOneValue, LongConsumer onTaken) {}

  public EvaluationRoom(Heap heap) {
    this.heap = heap;
  }

  /** One that shares its heap with nothing. */
  public static EvaluationRoom ofHeap(long heapBytes) {
    return new EvaluationRoom(new Heap(() -> heapBytes / 8, () -> heapBytes / 2, _ -> {}));
  }

  /** Has all that {@code work} evaluates take its room here, which may block this thread. */
  public <T> T house(String namespace, Supplier<T> work) {
    Claim claim = enter(namespace);
    try {
      return ScopedValue.where(CURRENT, claim).call(work::get);
    } finally {
      claim.leave();
    }
  }

  /** The same for a thread on which other work waits. It is the next to go beyond the room. */
  public <T> T houseUrgently(Supplier<T> work) {
    return house(URGENT, work);
  }

  private Claim enter(String namespace) {
    lock.lock();
    try {
      Share share = shares.computeIfAbsent(namespace, _ -> new Share(++turns));
      share.claims++;
      return new Claim(namespace, share);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Takes room for a value that is about to be parsed or built. What is kept of it is paid for by
   * itself, so the next such value can use the same room.
   */
  public static void buildHere(long heapBytes) {
    Claim claim = current();
    if (claim != null) {
      claim.build(heapBytes);
    }
  }

  static @Nullable Claim current() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /** One evaluation's part of the room. */
  final class Claim {
    private final String namespace;
    private final Share share;
    private long spareBytes = FREE_BYTES;
    private long largestValue;
    private long held;
    private long takenBytes;
    private boolean overdraws;

    private Claim(String namespace, Share share) {
      this.namespace = namespace;
      this.share = share;
    }

    void build(long bytes) {
      if (bytes > largestValue) {
        take(bytes - largestValue);
        largestValue = bytes;
      }
    }

    /** The same, for a value that may be too large for any room. Only within a run of CEL. */
    void buildIfPossible(long bytes) {
      long most = bytes > largestValue ? heap.mostForOneValue().getAsLong() : bytes;
      if (bytes > most) {
        throw new NodeFailure(new HeapTooSmall(bytes, most));
      }
      build(bytes);
    }

    void take(long bytes) {
      spareBytes -= bytes;
      if (spareBytes < 0) {
        long wanted = Math.ceilDiv(-spareBytes, BLOCK_BYTES) * BLOCK_BYTES;
        if (!overdraws) {
          await(wanted);
        }
        spareBytes += wanted;
        takenBytes += wanted;
        heap.onTaken().accept(wanted);
      }
    }

    private void await(long wanted) {
      lock.lock();
      try {
        waiting.add(this);
        while (!fits(wanted) && !mayOverdraw()) {
          changed.awaitUninterruptibly();
        }
        waiting.remove(this);
        if (fits(wanted)) {
          hold(wanted);
        } else {
          overdraws = true;
          overdrawn = true;
          hold(-held); // It needs none now, and those behind it may.
        }
        changed.signalAll();
      } finally {
        lock.unlock();
      }
    }

    private boolean fits(long wanted) {
      return LEFT_PER_HELD * (share.held + wanted)
          <= heap.roomBytes().getAsLong() - heldBytes - wanted;
    }

    private boolean mayOverdraw() {
      return !overdrawn && equals(Collections.min(waiting, Comparator.comparingLong(Claim::turn)));
    }

    private long turn() {
      return namespace.equals(URGENT) ? 0 : share.turn;
    }

    private void hold(long more) {
      held += more;
      share.held += more;
      heldBytes += more;
    }

    private void leave() {
      heap.onTaken().accept(-takenBytes);
      lock.lock();
      try {
        hold(-held);
        if (overdraws) {
          overdrawn = false;
          share.turn = ++turns;
        }
        if (--share.claims == 0) {
          shares.remove(namespace);
        }
        changed.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }
}
