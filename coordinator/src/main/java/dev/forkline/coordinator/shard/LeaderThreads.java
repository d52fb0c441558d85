package dev.forkline.coordinator.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.forkline.coordinator.process.Halt;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.transport.Cadence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Gives a node's leaders their turns. On a quiet node each gets a thread at once. On a busy one
 * they wait for the next tick of its {@link Cadence}, when one thread serves them all, and calls in
 * others only if it falls behind.
 */
public final class LeaderThreads implements AutoCloseable {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long ALONE_NANOS = MILLISECONDS.toNanos(3);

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
  private boolean isTicking;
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
    long tick = cadence.tickNanos();
    isTicking |= tick > 0;
    if (tick == 0) {
      addThread();
    } else if (wakeAt > now() + tick) {
      wakeBy(now() + cadence.nanosUntil(Cadence.Slot.LEADERS));
    }
  }

  /** Sets or moves an alarm, which may ring a tick late. {@code ring} must be quick. */
  synchronized void setAlarm(Runnable ring, long inMillis) {
    long at = now() + MILLISECONDS.toNanos(inMillis);
    alarms.put(ring, at);
    if (wakeAt > at + cadence.tickNanos()) {
      wakeBy(at);
    }
  }

  synchronized void cancelAlarm(Runnable ring) {
    alarms.remove(ring);
  }

  private void wakeBy(long at) {
    if (at < wakeAt) {
      if (wake != null) {
        wake.cancel(false);
      }
      wakeAt = at;
      wake =
          timer.schedule(Halt.onFailure("the leaders' timer", this::tick), at - now(), NANOSECONDS);
    }
  }

  private void tick() {
    takeDueAlarms().forEach(Runnable::run);
    synchronized (this) {
      // Not only while there is a tick: turns may be left from the last one.
      if (isTicking) {
        addThread();
      }
      isTicking = cadence.tickNanos() > 0;
    }
  }

  private synchronized List<Runnable> takeDueAlarms() {
    long untilTick = cadence.nanosUntil(Cadence.Slot.LEADERS);
    long now = now();
    long next = NEVER;
    var due = new ArrayList<Runnable>();
    for (var alarm : alarms.entrySet()) {
      if (alarm.getValue() <= now) {
        due.add(alarm.getKey());
      } else {
        next = Math.min(next, alarm.getValue());
      }
    }
    due.forEach(alarms::remove);
    wakeAt = NEVER;
    wakeBy(untilTick > 0 ? now + untilTick : next);
    return due;
  }

  private void addThread() {
    if (!turns.isEmpty() && serving < most && !threads.isShutdown()) {
      serving++;
      threads.execute(Halt.onFailure("a leader's thread", this::serve));
    }
  }

  private void serve() {
    long helpAt = now() + ALONE_NANOS;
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
