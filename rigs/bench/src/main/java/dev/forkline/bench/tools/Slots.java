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

  /** It has {@code count} slots between these times after its first call. */
  private record Spell(long from, long until, int count) {
    static final Spell NONE = new Spell(0, 0, 0);
  }

  private final Full full;
  private final int usualCount;
  private final Spell shrunk;
  private int count;
  private long firstAt = -1;

  /** When each slot is free again. On a shared processor, times are readings of {@link #worked}. */
  private final PriorityQueue<Double> freeAt = new PriorityQueue<>();

  /** How much work a call that had always been on the shared processor would have got. */
  private double worked;

  private double workedAt;

  private Slots(int count, Full full, Spell shrunk) {
    this.count = count;
    this.full = full;
    this.shrunk = shrunk;
    usualCount = count;
  }

  /** The servers of the tools that have a limit: one in {@code own}, or the workload's server. */
  public static Map<String, Slots> byTool(
      Workload workload, Map<String, Integer> own, double timeScale) {
    var servers = new HashMap<String, Slots>();
    own.forEach(
        (tool, count) -> {
          Full full = workload.tool(tool).refuses() ? Full.THROTTLES : Full.QUEUES;
          servers.put(tool, new Slots(count, full, outage(workload, tool, count, timeScale)));
        });
    ServerSpec spec = workload.server();
    if (spec != null) {
      var shrinks = spec.shrinks();
      var spell =
          shrinks == null
              ? Spell.NONE
              : new Spell(Micros.of(shrinks.at() * timeScale), Long.MAX_VALUE, shrinks.to());
      var shared = new Slots(spec.slots(), spec.full(), spell);
      spec.tools().forEach(tool -> servers.put(tool, shared));
    }
    return servers;
  }

  private static Spell outage(Workload workload, String tool, int count, double timeScale) {
    var outage = workload.outage();
    if (outage == null) {
      return Spell.NONE;
    }
    double from = workload.warmup() + outage.at();
    int left = (int) Math.ceil(count * (1 - outage.loses().getOrDefault(tool, 0.0)));
    return new Spell(
        Micros.of(from * timeScale), Micros.of((from + outage.lasts()) * timeScale), left);
  }

  public Full full() {
    return full;
  }

  /** Takes a call, unless the server is full and keeps no queue. */
  public synchronized @Nullable Stay take(long now, long length) {
    firstAt = firstAt < 0 ? now : firstAt;
    long age = now - firstAt;
    count = age >= shrunk.from() && age < shrunk.until() ? shrunk.count() : usualCount;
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
