package dev.forkline.core.explain;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * All that {@code explain} says of a runbook.
 *
 * @param unit of the schedules: {@code ms} if anything was learned, and otherwise {@code calls}
 * @param speculative supposes that every guess is right
 * @param unmeasured the polls and {@code for_each} steps that the schedules count as one call
 */
public record Explanation(
    List<Row> steps,
    String unit,
    CriticalPath serial,
    CriticalPath parallel,
    CriticalPath speculative,
    List<String> unmeasured,
    List<String> brakes,
    List<String> safety,
    SharingGain sharing,
    List<Suggestion> advice) {
  /**
   * @param after the step that must be confirmed first, whatever is guessed
   */
  public record Row(
      String id,
      String kind,
      @Nullable String tool,
      List<String> reads,
      @Nullable String after,
      @JsonProperty("median_ms") @Nullable Long millis,
      @Nullable Double accuracy) {}

  /** {@code statistics} are the namespace's, as the API gives them, or else a missing node. */
  public static Explanation of(Program program, JsonNode statistics) {
    var learned = new Learned(statistics, Runbook.of(program.runbook()).name());
    var graph = new Graph(program, learned.notEarly());
    var costs = StepCosts.of(graph, learned);
    Function<Mode, CriticalPath> schedule = mode -> Schedule.of(graph, costs, mode).criticalPath();
    return new Explanation(
        graph.steps().stream().map(step -> row(step, graph, learned)).toList(),
        costs.timed() ? "ms" : "calls",
        schedule.apply(Mode.SERIAL),
        schedule.apply(Mode.PARALLEL),
        schedule.apply(Mode.SPECULATIVE),
        graph.steps().stream()
            .filter(
                step -> (step.poll() != null || step.isForEach()) && learned.repeats(step) == null)
            .map(Step::id)
            .toList(),
        new Bottlenecks(graph, learned).all(),
        Safety.of(program, graph),
        SharingGain.of(graph),
        new Adviser(graph, costs).all());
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
}
