package dev.forkline.sim.lab;

import dev.forkline.bench.oracle.SerialLoad;
import dev.forkline.bench.workload.Workload;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/** The tools' capacity. A full tool answers 429 or queues the call, as its workload says. */
final class LabSlots {
  static final long REFUSED = -1;

  private final Workload workload;
  private final Congestion congestion;
  private final Map<String, Integer> slots;
  private final Map<String, PriorityQueue<Long>> freeAt = new HashMap<>();

  LabSlots(Setup setup, Congestion congestion) {
    this.congestion = congestion;
    workload = setup.workload();
    slots = of(setup);
  }

  /** What each tool declares as its {@code max_concurrency}. */
  static Map<String, Integer> declared(Setup setup) {
    var capacity = setup.workload().capacity();
    return capacity != null && capacity.declared() ? of(setup) : Map.of();
  }

  private static Map<String, Integer> of(Setup setup) {
    var capacity = setup.workload().capacity();
    return capacity == null
        ? Map.of()
        : SerialLoad.of(setup.workload()).slots(setup.rate(), capacity.factor());
  }

  /** Takes a slot for a call of that length. Returns how long it queues, or {@link #REFUSED}. */
  long take(String tool, boolean guessed, long millis, long now) {
    var ends = freeAt.computeIfAbsent(tool, _ -> new PriorityQueue<>());
    boolean allUsed = slots.containsKey(tool) && ends.size() == slots.get(tool);
    long wait = allUsed ? Math.max(0, ends.element() - now) : 0;
    boolean refused = wait > 0 && workload.tool(tool).refuses();
    if (!refused && slots.containsKey(tool)) {
      if (allUsed) {
        ends.remove();
      }
      ends.add(now + wait + millis);
    }
    Congestion.Count second = congestion.at(now);
    if (guessed) {
      second.guessed++;
    } else {
      second.refused += refused ? 1 : 0;
      second.queuedMillis += refused ? 0 : wait;
    }
    return refused ? REFUSED : wait;
  }
}
