package dev.forkline.bench.machine;

import java.util.Map;

/**
 * A machine's counters at one moment. Each only grows, and all times are in seconds.
 *
 * @param at seconds since the epoch
 * @param cpu the cores' time, by the names of {@code /proc/stat}
 * @param traffic {@code bytes} and {@code packets} sent off the machine, {@code resent} TCP
 *     segments, and bytes {@code written} to its disks
 * @param threads by the kind of process, a slash, and the thread's name without its numbers
 */
public record Reading(
    double at,
    int cores,
    Map<String, Double> cpu,
    Map<String, Double> traffic,
    Map<String, ThreadTime> threads) {

  /** {@code queued} is the time spent ready to run, and waiting for a core. */
  public record ThreadTime(double user, double kernel, double queued) {
    public static final ThreadTime NONE = new ThreadTime(0, 0, 0);

    public ThreadTime plus(ThreadTime other) {
      return new ThreadTime(user + other.user, kernel + other.kernel, queued + other.queued);
    }

    public ThreadTime minus(ThreadTime other) {
      return plus(other.times(-1));
    }

    public ThreadTime times(double factor) {
      return new ThreadTime(user * factor, kernel * factor, queued * factor);
    }

    public double running() {
      return user + kernel;
    }
  }
}
