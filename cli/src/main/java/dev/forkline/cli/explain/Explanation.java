package dev.forkline.cli.explain;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.core.state.Mode;
import dev.forkline.runbook.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All that {@code explain} says of a runbook.
 *
 * @param unit of the schedules: {@code ms} if anything was learned, and otherwise {@code calls}
 * @param speculative supposes that every guess is right
 * @param unmeasured the polls and {@code for_each} steps that the schedules count as one call
 */
record Explanation(
    List<Row> steps,
    String unit,
    CriticalPath serial,
    CriticalPath parallel,
    CriticalPath speculative,
    List<String> unmeasured,
    List<String> brakes,
    SharingGain sharing) {
  /**
   * @param after the step that must be confirmed first, whatever is guessed
   */
  record Row(
      String id,
      String kind,
      @Nullable String tool,
      List<String> reads,
      @Nullable String after,
      @JsonProperty("median_ms") @Nullable Long millis,
      @Nullable Double accuracy) {}

  static Explanation of(Graph graph, Learned learned) {
    boolean timed = graph.steps().stream().anyMatch(step -> learned.millis(step) != null);
    ToLongFunction<Step> cost = measure(timed, learned::millis);
    ToLongFunction<Step> firstCall = measure(timed, learned::callMillis);
    Function<Mode, CriticalPath> schedule = mode -> CriticalPath.of(graph, mode, cost, firstCall);
    return new Explanation(
        graph.steps().stream().map(step -> row(step, graph, learned)).toList(),
        timed ? "ms" : "calls",
        schedule.apply(Mode.SERIAL),
        schedule.apply(Mode.PARALLEL),
        schedule.apply(Mode.SPECULATIVE),
        graph.steps().stream()
            .filter(
                step -> (step.poll() != null || step.isForEach()) && learned.repeats(step) == null)
            .map(Step::id)
            .toList(),
        new Brakes(graph, learned).all(),
        SharingGain.of(graph));
  }

  private static ToLongFunction<Step> measure(
      boolean timed, Function<Step, @Nullable Long> millis) {
    return step -> timed ? requireNonNullElse(millis.apply(step), 0L) : step.tool() == null ? 0 : 1;
  }

  private static Row row(Step step, Graph graph, Learned learned) {
    return new Row(
        step.id(),
        graph.kind(step),
        step.tool(),
        graph.inputs(step).stream().map(Step::id).toList(),
        graph.barrier(step).map(Step::id).orElse(null),
        learned.millis(step),
        learned.accuracy(step));
  }

  void print(Terminal terminal) {
    var table = new ArrayList<List<String>>();
    table.add(List.of("STEP", "KIND", "TOOL", "READS", "AFTER", "TAKES", "GUESSED"));
    for (Row row : steps) {
      table.add(
          List.of(
              row.id,
              row.kind,
              requireNonNullElse(row.tool, "-"),
              row.reads.isEmpty() ? "-" : String.join(", ", row.reads),
              requireNonNullElse(row.after, "-"),
              row.millis == null ? "-" : row.millis + " ms",
              row.accuracy == null ? "-" : Math.round(100 * row.accuracy) + "%"));
    }
    terminal.table(table);
    terminal.line("");
    terminal.line(
        "Critical path, if no step is skipped or retried, and without waits and approvals:");
    terminal.table(
        List.of(
            line("one step at a time", serial),
            line("without guesses", parallel),
            line("every guess right", speculative)));
    if (!unmeasured.isEmpty()) {
      terminal.line(
          "Counted as one call, though each may make many: " + String.join(", ", unmeasured));
    }
    terminal.line("");
    terminal.line(
        brakes.isEmpty()
            ? "With right guesses, every read starts at once. A write waits for all steps before it."
            : "What keeps it from going faster:");
    brakes.forEach(brake -> terminal.line("  - " + brake));
    sharing.lines().forEach(terminal::line);
  }

  private List<String> line(String label, CriticalPath schedule) {
    return List.of("  " + label, schedule.time() + " " + unit, String.join(" > ", schedule.path()));
  }
}
