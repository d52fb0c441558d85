package dev.forkline.core.explain;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.Mode;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.WriteGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** When each step of a {@link Graph} ends, if each starts as soon as it may. */
final class Schedule {
  /** When a step ends, and the one that it started after. */
  private record End(long at, @Nullable Step step, @Nullable End after) {
    static final End START = new End(0, null, null);

    End orLater(End other) {
      return other.at >= at ? other : this;
    }
  }

  private final Graph graph;
  private final StepCosts costs;

  /** Whether a step can start without the real output of an earlier one. */
  private final BiPredicate<Step, Step> guesses;

  private final Map<Step, End> ends = new HashMap<>();
  private final Map<Step, End> confirmed = new HashMap<>();
  private End last = End.START;

  /** When it is known that no {@code end} so far stops the workflow. */
  private End goesOn = End.START;

  static Schedule of(Graph graph, StepCosts costs, Mode mode) {
    return new Schedule(graph, costs, mode == Mode.SERIAL, (_, _) -> mode == Mode.SPECULATIVE);
  }

  /** With only those guesses that have mostly been right. */
  static Schedule likely(Graph graph, StepCosts costs) {
    return new Schedule(graph, costs, false, costs.learned()::isWellGuessed);
  }

  private Schedule(Graph graph, StepCosts costs, boolean serial, BiPredicate<Step, Step> guesses) {
    this.graph = graph;
    this.costs = costs;
    this.guesses = guesses;
    for (Step step : graph.steps()) {
      End end = serial ? new End(last.at + costs.whole(step), step, last) : overlapped(step);
      last = last.orLater(end);
      ends.put(step, end);
      confirmed.put(step, last);
      if (step.isEnd()) {
        graph.tested(step).stream()
            .filter(source -> !guesses.test(step, source))
            .forEach(source -> goesOn = goesOn.orLater(requireNonNull(ends.get(source))));
      }
    }
  }

  private End overlapped(Step step) {
    End start = graph.barrier(step).map(confirmed::get).orElse(End.START);
    if (graph.mayStartEarly(step)) {
      start = goesOn.step == null ? start : start.orLater(goesOn);
      for (Step input : graph.inputs(step)) {
        if (!guesses.test(step, input) || graph.isMarked(step, input)) {
          start = start.orLater(requireNonNull(ends.get(input)));
        }
      }
    }
    var end = new End(start.at + takes(step), step, start);
    long laterRounds = costs.whole(step) - costs.firstCall(step);
    return step.poll() != null && laterRounds > 0
        ? end.orLater(new End(last.at + laterRounds, step, last))
        : end;
  }

  private long takes(Step step) {
    WriteGroup group = graph.groupOf(step);
    long whole = costs.whole(step);
    long call = Math.max(1, costs.oneItem(step));
    return group == null
        ? whole
        : Math.min(whole, Math.ceilDiv(whole, call * group.width()) * call);
  }

  long time() {
    return last.at;
  }

  long endOf(Step step) {
    return requireNonNull(ends.get(step)).at;
  }

  CriticalPath criticalPath() {
    var path = new ArrayList<String>();
    for (End end = last; end != null && end.step != null; end = end.after) {
      path.add(end.step.id());
    }
    return new CriticalPath(last.at, path.reversed());
  }
}
