package dev.forkline.sim.cluster;

import dev.forkline.sim.world.World;
import java.util.ArrayDeque;
import java.util.Deque;

/** One life of a process, which may be paused or killed between any two things that it does. */
abstract class Host {
  final World world;
  final String name;
  private final Deque<Runnable> backlog = new ArrayDeque<>();
  private boolean dead;
  private long pausedAt;
  private long pausedUntil;
  private boolean paused;

  /** Until then, nothing that it sends arrives. */
  long muteUntil;

  /** Until then, nothing that is sent to it arrives. */
  long deafUntil;

  Host(World world, String name) {
    this.world = world;
    this.name = name;
  }

  /** Runs the task now, or when the pause ends, or never. */
  final void run(Runnable task) {
    if (paused) {
      backlog.add(task);
    } else if (!dead) {
      task.run();
    }
  }

  final void after(long millis, Runnable task) {
    world.after(millis, () -> run(task));
  }

  final boolean isDead() {
    return dead;
  }

  final boolean isPaused() {
    return paused;
  }

  /** Whether others hear from it, and it from them. */
  final boolean isInTouch() {
    return !dead && !paused && world.now() >= Math.max(muteUntil, deafUntil);
  }

  final void kill() {
    world.tell(name, () -> "dies");
    dead = true;
    paused = false;
    backlog.clear();
  }

  final void pause(long millis) {
    world.tell(name, () -> "is paused for " + millis + " ms");
    pausedAt = paused ? pausedAt : world.now();
    paused = true;
    pausedUntil = Math.max(pausedUntil, world.now() + millis);
    world.after(millis, this::wake);
  }

  /** It has stood still for so long, and has done nothing since. */
  void woke(long millis) {}

  private void wake() {
    if (paused && world.now() >= pausedUntil) {
      world.tell(name, () -> "wakes");
      paused = false;
      woke(world.now() - pausedAt);
      while (!paused && !backlog.isEmpty()) {
        backlog.remove().run();
      }
    }
  }

  @Override
  public final String toString() {
    return name;
  }
}
