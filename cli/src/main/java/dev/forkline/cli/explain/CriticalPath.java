package dev.forkline.cli.explain;

import dev.forkline.core.state.Mode;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.WriteGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How long a runbook takes at best, and the chain of steps that sets that time.
 *
 * @param path the critical path's step ids
 */
record CriticalPath(long time, List<String> path) {
  /** When a step ends, and the one that it started after. */
  private record End(long at, @Nullable Step step, @Nullable End after) {
    static final End START = new End(0, null, null);

    End orLater(End other) {
      return other.at >= at ? other : this;
    }
  }

  /** {@code firstCall} is the part of a step's {@code cost} that can pass before its turn. */
  static CriticalPath of(
      Graph graph, Mode mode, ToLongFunction<Step> cost, ToLongFunction<Step> firstCall) {
    var ends = new ArrayList<End>();
    var confirmed = new ArrayList<End>();
    End last = End.START;
    for (Step step : graph.steps()) {
      End start = last;
      if (mode != Mode.SERIAL && graph.mayStartEarly(step)) {
        start = graph.barrier(step).map(each -> confirmed.get(each.index())).orElse(End.START);
        for (Step guard : mode == Mode.PARALLEL ? graph.guards(step) : List.<Step>of()) {
          start = start.orLater(ends.get(guard.index()));
        }
        for (Step input : graph.inputs(step)) {
          if (mode == Mode.PARALLEL || graph.isMarked(step, input)) {
            start = start.orLater(ends.get(input.index()));
          }
        }
      }
      long takes = cost.applyAsLong(step);
      WriteGroup group = graph.groupOf(step);
      if (mode != Mode.SERIAL && group != null) {
        start = graph.barrier(step).map(each -> confirmed.get(each.index())).orElse(End.START);
        long call = Math.max(1, firstCall.applyAsLong(step));
        takes = Math.min(takes, Math.ceilDiv(takes, call * group.width()) * call);
      }
      var end = new End(start.at + takes, step, start);
      long laterRounds = cost.applyAsLong(step) - firstCall.applyAsLong(step);
      if (step.poll() != null && laterRounds > 0) {
        end = end.orLater(new End(last.at + laterRounds, step, last));
      }
      last = last.orLater(end);
      ends.add(end);
      confirmed.add(last);
    }
    var path = new ArrayList<String>();
    for (End end = last; end != null && end.step != null; end = end.after) {
      path.add(end.step.id());
    }
    return new CriticalPath(last.at, path.reversed());
  }
}
