package dev.forkline.core.explain;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.core.speculation.StepStatistics;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Use;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a cluster's statistics say of one runbook. Without a cluster they are a missing node. */
final class Learned {
  static final double GOOD_ACCURACY = 0.7;

  /** The means for a step that makes several calls. */
  record Repeats(double calls, long millis) {}

  private final Map<String, JsonNode> steps;
  private final Map<String, JsonNode> repeated;
  private final Map<String, JsonNode> tools;

  Learned(JsonNode statistics, String runbook) {
    JsonNode row =
        by("name", statistics.path("runbooks")).getOrDefault(runbook, MissingNode.getInstance());
    steps = by("id", row.path("steps"));
    repeated = by("id", row.path("repeated_steps"));
    tools = by("name", statistics.path("tools"));
  }

  /** It knows only how long the steps take. */
  static Learned ofTimes(List<StepStatistics> times) {
    var learned = new Learned(MissingNode.getInstance(), "");
    for (StepStatistics step : times) {
      learned.steps.put(
          step.step(), JsonNodeFactory.instance.objectNode().put("median_ms", step.medianMillis()));
    }
    return learned;
  }

  /** By tool, why its reads wait for their turns. */
  Map<String, String> notEarly() {
    var reasons = new HashMap<String, String>();
    tools.forEach(
        (name, row) -> reasons.compute(name, (_, _) -> row.path("not_early").textValue()));
    return reasons;
  }

  private static Map<String, JsonNode> by(String field, JsonNode rows) {
    var named = new HashMap<String, JsonNode>();
    rows.forEach(row -> named.put(row.path(field).asText(), row));
    return named;
  }

  /** The whole step's usual time; null if nothing was ever called. */
  @Nullable Long millis(Step step) {
    Repeats seen = repeats(step);
    return seen == null ? callMillis(step) : Long.valueOf(seen.millis());
  }

  /** Null unless it polls or has a {@code for_each}, and has been seen to end. */
  @Nullable Repeats repeats(Step step) {
    JsonNode row = repeated.get(step.id());
    return row == null || (step.poll() == null && !step.isForEach())
        ? null
        : new Repeats(row.path("mean_calls").asDouble(), row.path("mean_ms").asLong());
  }

  /** The usual time of one of the step's calls, or else its tool's mean. */
  @Nullable Long callMillis(Step step) {
    if (step.tool() == null) {
      return null;
    }
    long median = row(steps, step.id()).path("median_ms").asLong();
    if (median > 0) {
      return median;
    }
    JsonNode tool = row(tools, step.tool());
    long calls = tool.path("calls").asLong();
    return calls == 0 ? null : tool.path("tool_ms").asLong() / calls;
  }

  /** How often the first guess at its hardest part was right; null if it was never tried. */
  @Nullable Double accuracy(Step step) {
    return accuracyIn(row(steps, step.id()));
  }

  boolean isWellGuessed(Step reader, Step source) {
    Double accuracy = accuracy(source) == null ? null : accuracy(source, uses(reader, source));
    return accuracy != null && accuracy >= GOOD_ACCURACY;
  }

  /** Names what one step asks of another, as the statistics do. */
  static String uses(Step reader, Step source) {
    return reader.uses().stream()
        .filter(use -> use.step() == source.index())
        .map(Use::text)
        .distinct()
        .sorted()
        .collect(Collectors.joining("; "));
  }

  /** How often the first guess at the part with these uses was right. */
  @Nullable Double accuracy(Step step, String uses) {
    return accuracyIn(row(by("uses", row(steps, step.id()).path("parts")), uses));
  }

  private static @Nullable Double accuracyIn(JsonNode row) {
    return row.path("results").asLong() == 0 ? null : row.path("accuracy").asDouble();
  }

  /** Why guessing at this tool is held back now. */
  List<String> throttles(String tool) {
    return row(tools, tool).path("throttled").valueStream().map(JsonNode::asText).toList();
  }

  private static JsonNode row(Map<String, JsonNode> rows, String name) {
    return rows.getOrDefault(name, MissingNode.getInstance());
  }
}
