package dev.forkline.bench.neighbour;

import dev.forkline.bench.neighbour.Fates.Fate;
import dev.forkline.bench.report.Spread;
import dev.forkline.bench.report.Table;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What a cluster costs with so many namespaces. CPU and memory are those of all its nodes.
 *
 * @param restartSeconds from the start of every node until a workflow has completed
 */
record Upkeep(
    int namespaces,
    double definingSeconds,
    double cpuMillisAStep,
    Spread waits,
    double idleCores,
    long idleBytes,
    long metricsBytes,
    double restartSeconds,
    long restartedBytes,
    Fates.Summary fates) {

  private long notRight() {
    return fates.counts().values().stream().mapToLong(count -> count).sum() - fates.of(Fate.RIGHT);
  }

  record Comparison(Upkeep one, Upkeep many) {
    List<Goal> goals() {
      return List.of(
          Goal.none(
              "Workflows that did not end as the serial run", one.notRight() + many.notRight()),
          Goal.atMost("CPU a step, over that of one", ratio(Upkeep::cpuMillisAStep), 1.2),
          Goal.atMost("Idle CPU, over that of one", ratio(Upkeep::idleCores), 2),
          Goal.atMost("Restart time, over that of one", ratio(Upkeep::restartSeconds), 2));
    }

    private double ratio(ToDoubleFunction<Upkeep> figure) {
      return figure.applyAsDouble(many) / figure.applyAsDouble(one);
    }

    String text() {
      var table = new Table();
      add(table, "Namespaces", Upkeep::namespaces);
      add(table, "Time to define them, in s", Upkeep::definingSeconds);
      add(table, "CPU a step, in ms", Upkeep::cpuMillisAStep);
      add(table, "p50 of the wait, in s", it -> it.waits().p50());
      add(table, "p99 of the wait, in s", it -> it.waits().p99());
      add(table, "Idle cores", Upkeep::idleCores);
      add(table, "Memory when idle, in MiB", it -> (double) (it.idleBytes() >> 20));
      add(table, "/metrics, in KiB", it -> (double) (it.metricsBytes() >> 10));
      add(table, "Restart, in s", Upkeep::restartSeconds);
      add(table, "Memory after it, in MiB", it -> (double) (it.restartedBytes() >> 20));
      var problem = one.notRight() > 0 ? one.fates().firstProblem() : many.fates().firstProblem();
      return table + "\n" + Goal.table(goals()) + (problem == null ? "" : "Problem: " + problem);
    }

    private void add(Table table, String label, ToDoubleFunction<Upkeep> figure) {
      table.add(
          label,
          List.of(Goal.number(figure.applyAsDouble(one)), Goal.number(figure.applyAsDouble(many))));
    }
  }
}
