package dev.forkline.core.explain;

import dev.forkline.core.speculation.StepStatistics;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Program;
import java.util.List;
import java.util.Map;

/**
 * The reads of a runbook that wait for their turns only because of caches, and what that costs.
 *
 * @param unit of {@code atStake}: {@code ms} once its steps have been timed, and until then {@code
 *     calls}
 * @param atStake how much sooner it could end, if they started early and every guess were right
 */
public record LateReads(List<Read> reads, String unit, long atStake) {
  /** {@code why} follows "because". */
  public record Read(String step, String tool, String why) {}

  /** {@code reasons} are by tool, and {@code times} those of this runbook's steps. */
  public static LateReads of(
      Program program, Map<String, String> reasons, List<StepStatistics> times) {
    var graph = new Graph(program, reasons);
    Graph freed = graph.with(new WhatIf.Uncached());
    var costs = StepCosts.of(graph, Learned.ofTimes(times));
    return new LateReads(
        graph.steps().stream()
            .filter(step -> step.index() > 0 && freed.mayStartEarly(step))
            .filter(step -> !graph.mayStartEarly(step))
            .map(step -> new Read(step.id(), graph.tool(step).name(), graph.whyNotEarly(step)))
            .toList(),
        costs.timed() ? "ms" : "calls",
        Schedule.of(graph, costs, Mode.SPECULATIVE).time()
            - Schedule.of(freed, costs, Mode.SPECULATIVE).time());
  }
}
