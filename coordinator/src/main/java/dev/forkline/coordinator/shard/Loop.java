package dev.forkline.coordinator.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.clock.ClusterClock;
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
final class Loop {
  /** After this many, the leader gets to cut a batch and other leaders get the thread. */
  private static final int TASKS_PER_TURN = 256;

  private final ScheduledExecutorService threads;
  private final Runnable turn;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean queued = new AtomicBoolean();
  private volatile long probedAt = Pace.NEVER;
  private volatile long lagMillis;
  private @Nullable ScheduledFuture<?> alarm;
  private long alarmAt = Pace.NEVER;

  /** {@code around} is given the work of each turn, and runs it. */
  Loop(ScheduledExecutorService threads, Consumer<Runnable> around) {
    this.threads = threads;
    turn =
        () -> {
          around.accept(this::runTasks);
          queued.set(false);
          if (!tasks.isEmpty()) {
            queueTurn();
          }
        };
  }

  void execute(Runnable task) {
    tasks.add(task);
    queueTurn();
  }

  /** From within a turn: makes sure of another by this time. */
  void wakeBy(long at, long now) {
    if (at < alarmAt) {
      if (alarm != null) {
        alarm.cancel(false);
      }
      alarmAt = at;
      alarm = threads.schedule(() -> execute(() -> alarmAt = Pace.NEVER), at - now, MILLISECONDS);
    }
  }

  /** How long a task waited lately, or has been waiting. Each call sends the next probe. */
  long probeLagMillis() {
    long now = ClusterClock.monotonicMillis();
    long sentAt = probedAt;
    if (sentAt != Pace.NEVER) {
      return Math.max(lagMillis, now - sentAt);
    }
    probedAt = now;
    execute(
        () -> {
          lagMillis = ClusterClock.monotonicMillis() - now;
          probedAt = Pace.NEVER;
        });
    return lagMillis;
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
