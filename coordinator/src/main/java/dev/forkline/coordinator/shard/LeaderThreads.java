package dev.forkline.coordinator.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.forkline.coordinator.process.Halt;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.transport.Cadence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Gives a node's leaders their turns. On a quiet node each gets a thread at once. On a busy one
 * they wait for the next tick of its {@link Cadence}, when one thread serves them all, and calls in
 * others only if it falls behind.
 */
public final class LeaderThreads implements AutoCloseable {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long ALONE_NANOS = MILLISECONDS.toNanos(3);

  private static final long STUCK_NANOS = 2 * ALONE_NANOS;

  /** While there are ticks, the timer only sees to it that they are kept. */
  private static final long WATCH_NANOS = MILLISECONDS.toNanos(50);

  private final long bornAt = System.nanoTime();
  private final int most;
  private final Cadence cadence;
  private final Runnable afterTick;
  private final ScheduledExecutorService timer = Threads.pool("shards-timer", 1);

  /** It reuses the thread that worked last, whose caches are warmest. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("shards-", 0).daemon().factory());

  private final Deque<Runnable> turns = new ArrayDeque<>();
  private final IdentityHashMap<Runnable, Long> alarms = new IdentityHashMap<>();
  private int serving;

  /** Counts the threads that have kept the ticks. Only the latest goes on. */
  private long keepers;

  /** When that one is due to wake, if there is one. */
  private volatile long keeperDueAt = NEVER;

  private long wakeAt = NEVER;
  private @Nullable Future<?> wake;

  /** {@code afterTick} runs when a tick's turns are over, to send what they have queued. */
  public LeaderThreads(int most, Cadence cadence, Runnable afterTick) {
    this.most = most;
    this.cadence = cadence;
    this.afterTick = afterTick;
  }

  Cadence cadence() {
    return cadence;
  }

  synchronized void execute(Runnable turn) {
    if (threads.isShutdown()) {
      return;
    }
    turns.add(turn);
    if (cadence.tickNanos() == 0) {
      addThread();
    } else {
      findKeeper();
    }
  }

  /** Runs a job at once, beside the turns. */
  synchronized void executeBeside(Runnable job) {
    if (!threads.isShutdown()) {
      threads.execute(Halt.onFailure("a leader's thread", job));
    }
  }

  /** Serves the turns that are queued without waiting for the tick. */
  synchronized void hurry() {
    if (serving == 0) {
      addThread();
    }
  }

  /** More work has come for a turn that is queued already, perhaps behind a long one. */
  void remind() {
    if (now() - keeperDueAt > STUCK_NANOS) {
      findKeeper();
    }
  }

  /** Sets or moves an alarm, which may ring a tick late. {@code ring} must be quick. */
  synchronized void setAlarm(Runnable ring, long inMillis) {
    long at = now() + MILLISECONDS.toNanos(inMillis);
    alarms.put(ring, at);
    if (keeperDueAt == NEVER) {
      wakeBy(at);
    }
  }

  synchronized void cancelAlarm(Runnable ring) {
    alarms.remove(ring);
  }

  private void wakeBy(long at) {
    if (at < wakeAt && !threads.isShutdown()) {
      if (wake != null) {
        wake.cancel(false);
      }
      wakeAt = at;
      wake =
          timer.schedule(
              Halt.onFailure("the leaders' timer", this::onTimer), at - now(), NANOSECONDS);
    }
  }

  private void onTimer() {
    takeDueAlarms().forEach(Runnable::run);
    synchronized (this) {
      wakeAt = NEVER;
      if (keeperDueAt == NEVER) {
        wakeForAlarms();
      } else {
        wakeBy(now() + WATCH_NANOS);
        findKeeper();
      }
    }
  }

  private void wakeForAlarms() {
    if (!alarms.isEmpty()) {
      wakeBy(Collections.min(alarms.values()));
    }
  }

  /** Another thread takes the ticks over from one that is stuck in a turn. */
  private synchronized void findKeeper() {
    if ((keeperDueAt == NEVER || now() - keeperDueAt > STUCK_NANOS) && !threads.isShutdown()) {
      long number = ++keepers;
      long dueAt = now() + cadence.nanosUntil(Cadence.Slot.LEADERS);
      keeperDueAt = dueAt;
      threads.execute(Halt.onFailure("a leader's thread", () -> keepTicks(number, dueAt)));
      wakeBy(now() + WATCH_NANOS);
    }
  }

  private void keepTicks(long number, long firstAt) {
    for (long dueAt = firstAt; dueAt != NEVER; dueAt = nextTickOf(number)) {
      while (now() < dueAt) {
        LockSupport.parkNanos(dueAt - now());
      }
      takeDueAlarms().forEach(Runnable::run);
      if (joinsIn()) {
        serve();
      }
    }
  }

  private synchronized long nextTickOf(long keeper) {
    if (keeper != keepers || threads.isShutdown()) {
      return NEVER;
    }
    long untilTick = cadence.nanosUntil(Cadence.Slot.LEADERS);
    keeperDueAt = untilTick == 0 ? NEVER : now() + untilTick;
    if (untilTick == 0) {
      addThread();
      wakeForAlarms();
    }
    return keeperDueAt;
  }

  private synchronized List<Runnable> takeDueAlarms() {
    long now = now();

    var due = new ArrayList<Runnable>();
    for (var alarm : alarms.entrySet()) {
      if (alarm.getValue() <= now) {
        due.add(alarm.getKey());
      }
    }
    due.forEach(alarms::remove);

    return due;
  }

  private void addThread() {
    if (joinsIn()) {
      threads.execute(Halt.onFailure("a leader's thread", this::serve));
    }
  }

  private synchronized boolean joinsIn() {
    boolean joins = !turns.isEmpty() && serving < most && !threads.isShutdown();
    serving += joins ? 1 : 0;
    return joins;
  }

  private void serve() {
    long alone = Math.max(ALONE_NANOS, cadence.tickNanos());
    long helpAt = now() + alone;
    for (Runnable turn = next(false); turn != null; ) {
      turn.run();
      boolean isBehind = now() >= helpAt;
      helpAt = isBehind ? now() + ALONE_NANOS : helpAt;
      turn = next(isBehind);
    }
    if (cadence.tickNanos() > 0) {
      afterTick.run();
    }
  }

  private synchronized @Nullable Runnable next(boolean isBehind) {
    Runnable turn = turns.poll();
    if (turn == null) {
      serving--;
    } else if (isBehind) {
      addThread();
    }
    return turn;
  }

  private long now() {
    return System.nanoTime() - bornAt;
  }

  /** Later turns are dropped, since late callbacks are normal while a node stops. */
  @Override
  public void close() {
    synchronized (this) {
      threads.shutdown();
    }
    timer.close();
    threads.close();
  }
}
