package dev.forkline.coordinator.shard;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Runs one leader's tasks in order, on whichever of the node's threads is free. So a leader that is
 * busy, or is loading its workflows, holds up no other.
 */
final class Mailbox {
  private static final long LONGEST_SLEEP_MILLIS = 1_000;

  /** After this many, the leader gets to cut a batch and other leaders get the thread. */
  private static final int TASKS_PER_TURN = 256;

  private final LeaderThreads threads;
  private final Runnable turn;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> pressing = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean queued = new AtomicBoolean();
  private final Lag lag = new Lag();
  private final BusyShare busy = new BusyShare(System.nanoTime());
  private final Runnable alarm;
  private long alarmAt = BatchTimer.NEVER;

  /** {@code around} is given the work of each turn, and runs it. */
  Mailbox(LeaderThreads threads, Consumer<Runnable> around) {
    this.threads = threads;
    alarm = () -> execute(() -> alarmAt = BatchTimer.NEVER);
    turn =
        () -> {
          long began = System.nanoTime();
          lag.served(aTickAgo());
          around.accept(this::runTasks);
          busy.ran(began, System.nanoTime());
          queued.set(false);
          if (!tasks.isEmpty() || !pressing.isEmpty()) {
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

  /** Runs it at the start of the next turn, however many tasks wait. */
  void executeFirst(Runnable task) {
    pressing.add(task);
    lag.arrived();
    queueTurn();
  }

  /** From within a turn: makes sure of another by this time. */
  void wakeBy(long due, long now) {
    // The alarm runs on this machine's clock, and would miss a jump of the cluster's.
    long at = due == BatchTimer.NEVER ? due : Math.min(due, now + LONGEST_SLEEP_MILLIS);
    if (at <= now) {
      execute(() -> {}); // A leader that has only yielded waits for no tick.
    } else if (at < alarmAt) {
      alarmAt = at;
      threads.setAlarm(alarm, at - now);
    }
  }

  /** How long tasks have waited for a turn since the last call, or have been waiting. */
  long takeLagMillis() {
    return lag.take(aTickAgo());
  }

  /** From within a turn. */
  int busyPercent() {
    return busy.percent();
  }

  /** From within a turn: lets go of the alarm, which would keep the leader on the heap. */
  void cancelAlarm() {
    threads.cancelAlarm(alarm);
  }

  /** The wait for a tick is no sign of overload. */
  private long aTickAgo() {
    return System.nanoTime() - threads.cadence().tickNanos();
  }

  private void queueTurn() {
    if (queued.compareAndSet(false, true)) {
      threads.execute(turn);
    } else {
      threads.remind();
    }
  }

  private void runTasks() {
    Runnable task;
    while ((task = pressing.poll()) != null) {
      task.run();
    }
    for (int i = 0; i < TASKS_PER_TURN && (task = tasks.poll()) != null; i++) {
      task.run();
    }
  }
}
