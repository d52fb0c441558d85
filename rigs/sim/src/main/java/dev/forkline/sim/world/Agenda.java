package dev.forkline.sim.world;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Virtual time, in milliseconds. Tasks that are due together run in the order they were added. */
public final class Agenda {
  /** Leaders take a time of 0 to mean "not yet". */
  public static final long START = 1_000_000_000;

  private record Task(long at, long number, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::number));
  private long now = START;
  private long added;

  public long now() {
    return now;
  }

  public void after(long millis, Runnable action) {
    tasks.add(new Task(now + Math.max(0, millis), added++, action));
  }

  /** How many tasks have run. */
  public long steps() {
    return added - tasks.size();
  }

  /** Runs the next task; false if there is none. */
  public boolean step() {
    Task task = tasks.poll();
    if (task == null) {
      return false;
    }
    now = task.at();
    task.action().run();
    return true;
  }
}
