package dev.forkline.sim.script;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Which of a script's writes go side by side. */
public final class Groups {
  /** By member of a {@code together}, the first one. */
  private final Map<Integer, Integer> firsts = new TreeMap<>();

  private final Map<Integer, Integer> widths = new TreeMap<>();

  void join(int step, int first) {
    firsts.put(step, first);
  }

  void widen(int step, int atOnce) {
    widths.put(step, atOnce);
  }

  public boolean isMember(int step) {
    return firsts.containsKey(step);
  }

  /** 0 if it has none. */
  public int atOnce(int step) {
    return widths.getOrDefault(step, 0);
  }

  public boolean has(int step) {
    return isMember(step) || atOnce(step) > 0;
  }

  /** The first step of the turn that this one is in. */
  public int first(int step) {
    return firsts.getOrDefault(step, step);
  }

  /** The step after that turn. */
  public int end(int step) {
    return first(step + 1) == first(step) ? end(step + 1) : step + 1;
  }

  /** Equal for the writes that leave at once. */
  public List<Integer> batchOf(int step, int item) {
    return List.of(first(step), item / Math.max(1, atOnce(step)));
  }
}
