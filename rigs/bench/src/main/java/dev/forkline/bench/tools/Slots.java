package dev.forkline.bench.tools;

import dev.forkline.bench.workload.ServerSpec;
import dev.forkline.bench.workload.ServerSpec.Full;
import dev.forkline.bench.workload.Workload;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The capacity of one server. A call's length is known when it arrives, and hanging up frees
 * nothing. Times are {@link Micros}.
 */
public final class Slots {
  /**
   * A call that the server has taken.
   *
   * @param end given the time, the earliest at which the call can end; if that has come, it has
   */
  public record Stay(long started, LongUnaryOperator end) {
    /** One whose end no other call can change. */
    public static Stay of(long started, long length) {
      return new Stay(started, _ -> started + length);
    }
  }

  private final Full full;
  private final long shrinksAfter;
  private final int shrunkCount;
  private int count;
  private long firstAt = -1;

  /** When each slot is free again. On a shared processor, times are readings of {@link #worked}. */
  private final PriorityQueue<Double> freeAt = new PriorityQueue<>();

  /** How much work a call that had always been on the shared processor would have got. */
  private double worked;

  private double workedAt;

  private Slots(int count, Full full, long shrinksAfter, int shrunkCount) {
    this.count = count;
    this.full = full;
    this.shrinksAfter = shrinksAfter;
    this.shrunkCount = shrunkCount;
  }

  /** The servers of the tools that have a limit: one in {@code own}, or the workload's server. */
  public static Map<String, Slots> byTool(
      Workload workload, Map<String, Integer> own, double timeScale) {
    var servers = new HashMap<String, Slots>();
    own.forEach(
        (tool, count) -> {
          Full full = workload.tool(tool).refuses() ? Full.THROTTLES : Full.QUEUES;
          servers.put(tool, new Slots(count, full, 0, count));
        });
    ServerSpec spec = workload.server();
    if (spec != null) {
      var shrinks =
          spec.shrinks() == null ? new ServerSpec.Shrinks(0, spec.slots()) : spec.shrinks();
      var shared =
          new Slots(spec.slots(), spec.full(), Micros.of(shrinks.at() * timeScale), shrinks.to());
      spec.tools().forEach(tool -> servers.put(tool, shared));
    }
    return servers;
  }

  public Full full() {
    return full;
  }

  /** Takes a call, unless the server is full and keeps no queue. */
  public synchronized @Nullable Stay take(long now, long length) {
    firstAt = firstAt < 0 ? now : firstAt;
    count = now - firstAt >= shrinksAfter ? shrunkCount : count;
    if (full == Full.SHARES) {
      work(now);
      double doneAt = worked + length;
      freeAt.add(doneAt);
      return new Stay(now, at -> endOnProcessor(doneAt, at));
    }
    while (freeAt.size() > count) {
      freeAt.remove();
    }
    long start = now;
    if (freeAt.size() == count) {
      if (full != Full.QUEUES && freeAt.element() > now) {
        return null;
      }
      start = Math.max(now, freeAt.remove().longValue());
    }
    freeAt.add((double) (start + length));
    return Stay.of(start, length);
  }

  private synchronized long endOnProcessor(double doneAt, long now) {
    work(now);
    return now + (long) (doneAt - worked);
  }

  private void work(long now) {
    while (workedAt < now) {
      double speed = Math.min(1, (double) count / Math.max(1, freeAt.size()));
      double reached = worked + (now - workedAt) * speed;
      if (freeAt.isEmpty() || freeAt.element() > reached) {
        worked = reached;
        workedAt = now;
      } else {
        workedAt += (freeAt.element() - worked) / speed;
        worked = freeAt.remove();
      }
    }
  }
}
