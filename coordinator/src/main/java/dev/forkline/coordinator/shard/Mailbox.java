package dev.forkline.coordinator.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one leader's tasks in order, on whichever of the node's threads is free. So a leader that is
 * busy, or is loading its workflows, holds up no other.
 */
final class Mailbox {
  private static final long LONGEST_SLEEP_MILLIS = 1_000;

  /** After this many, the leader gets to cut a batch and other leaders get the thread. */
  private static final int TASKS_PER_TURN = 256;

  private final ScheduledExecutorService threads;
  private final Runnable turn;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean queued = new AtomicBoolean();
  private final Lag lag = new Lag();
  private final BusyShare busy = new BusyShare(System.nanoTime());
  private @Nullable ScheduledFuture<?> alarm;
  private long alarmAt = BatchTimer.NEVER;

  /** {@code around} is given the work of each turn, and runs it. */
  Mailbox(ScheduledExecutorService threads, Consumer<Runnable> around) {
    this.threads = threads;
    turn =
        () -> {
          long began = System.nanoTime();
          lag.served(began);
          around.accept(this::runTasks);
          busy.ran(began, System.nanoTime());
          queued.set(false);
          if (!tasks.isEmpty()) {
            lag.arrived();
            queueTurn();
          }
        };
  }

  void execute(Runnable task) {
    tasks.add(task);
    lag.arrived();
    queueTurn();
  }

  /** From within a turn: makes sure of another by this time. */
  void wakeBy(long due, long now) {
    // The alarm runs on this machine's clock, and would miss a jump of the cluster's.
    long at = due == BatchTimer.NEVER ? due : Math.min(due, now + LONGEST_SLEEP_MILLIS);
    if (at < alarmAt) {
      if (alarm != null) {
        alarm.cancel(false);
      }
      alarmAt = at;
      alarm =
          threads.schedule(() -> execute(() -> alarmAt = BatchTimer.NEVER), at - now, MILLISECONDS);
    }
  }

  /** How long tasks have waited for a turn since the last call, or have been waiting. */
  long takeLagMillis() {
    return lag.take(System.nanoTime());
  }

  /** From within a turn. */
  int busyPercent() {
    return busy.percent();
  }

  /** From within a turn: lets go of the alarm, which would keep the leader on the heap. */
  void cancelAlarm() {
    if (alarm != null) {
      alarm.cancel(false);
    }
  }

  private void queueTurn() {
    if (queued.compareAndSet(false, true)) {
      threads.execute(turn);
    }
  }

  private void runTasks() {
    Runnable task;
    for (int i = 0; i < TASKS_PER_TURN && (task = tasks.poll()) != null; i++) {
      task.run();
    }
  }
}
