package dev.forkline.core.explain;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.runbook.model.Step;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How long each step takes: in milliseconds if it is {@code timed}, and otherwise in calls.
 *
 * @param free the steps that have ended before the workflow starts
 */
record StepCosts(Learned learned, boolean timed, Set<Step> free) {
  static StepCosts of(Graph graph, Learned learned) {
    boolean timed = graph.steps().stream().anyMatch(step -> learned.millis(step) != null);
    return new StepCosts(learned, timed, Set.of());
  }

  StepCosts without(Set<Step> prepared) {
    return new StepCosts(learned, timed, prepared);
  }

  long whole(Step step) {
    return measure(step, learned.millis(step));
  }

  /** The part of a step's time that can pass before its turn. */
  long firstCall(Step step) {
    return measure(step, learned.callMillis(step));
  }

  /** A loop of writes is timed only as a whole. */
  long oneItem(Step step) {
    Learned.Repeats seen = learned.repeats(step);
    return seen == null ? whole(step) : (long) Math.ceil(whole(step) / Math.max(1, seen.calls()));
  }

  private long measure(Step step, @Nullable Long millis) {
    return step.tool() == null || free.contains(step)
        ? 0
        : timed ? requireNonNullElse(millis, 0L) : 1;
  }

  String spell(long time) {
    return timed
        ? String.format(Locale.ROOT, "%.1f s", time / 1e3)
        : time + (time == 1 ? " call" : " calls");
  }
}
