package dev.forkline.bench.workload;

import java.util.Map;

/**
 * One workflow to submit. Its id ends in its arrival time, which is how a tool knows what period
 * the workflow belongs to without any answer depending on a clock.
 *
 * @param service what the alert is about: a service, or what its runbook takes as its input
 * @param group the alert group, which other workflows share only in a burst or an incident
 * @param twice whether the submission is sent twice
 * @param high whether its priority is high
 */
public record Arrival(
    String id,
    long index,
    RunbookSpec runbook,
    String service,
    String group,
    boolean twice,
    boolean high) {

  static String id(String prefix, long index, double seconds) {
    return prefix + "-" + index + ":" + Math.round(seconds * 1e6);
  }

  /** When the workflow of this id arrived; 0 for an id that a person chose. */
  public static double secondsOf(String id) {
    int colon = id.lastIndexOf(':');
    try {
      return colon < 0 ? 0 : Long.parseLong(id, colon + 1, id.length(), 10) / 1e6;
    } catch (NumberFormatException e) {
      return 0;
    }
  }

  public double seconds() {
    return secondsOf(id);
  }

  public Map<String, Object> input() {
    return runbook.input() == null
        ? Map.of("service", service, "group", group)
        : Map.of(runbook.input(), service);
  }
}
