package dev.forkline.faults.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Json;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * A step that calls a tool. Each expression that it sends to the cluster is written here a second
 * time in Java, which is how the checker knows the serial run.
 *
 * @param source the earlier step whose value it passes on, or empty
 * @param window how long its shared key holds, or zero if its key is its own
 */
public record ToolStep(String id, Tool tool, String source, Set<Trait> traits, Duration window)
    implements Step {
  /** How many items of a write leave at once. */
  public static final int AT_ONCE = 2;

  /** What a step does beyond one plain call. */
  public enum Trait {
    /** Runs only if its source counted over 100 hits. */
    CONDITIONAL,
    FOR_EACH,
    /** Goes side by side with its neighbours that say the same. */
    TOGETHER,
    /** Its own tool takes it back, given its receipt. */
    UNDOABLE,
    POLLS,
    /** Goes on after a failure or a doubt. */
    CARRIES_ON,
    /** Its source may have been skipped. */
    OPTIONAL_SOURCE
  }

  static ToolStep call(String id, Tool tool, String source, Trait... traits) {
    return new ToolStep(id, tool, source, Set.of(traits), Duration.ZERO);
  }

  ToolStep sharedFor(Duration time) {
    return new ToolStep(id, tool, source, traits, time);
  }

  public boolean has(Trait trait) {
    return traits.contains(trait);
  }

  public boolean shared() {
    return !window.isZero();
  }

  @Override
  public ObjectNode document() {
    var document = Json.object().put("id", id).put("tool", tool.id());
    document.set("args", argumentTemplates());
    for (Trait trait : traits) {
      switch (trait) {
        case CONDITIONAL -> document.put("if", "steps." + source + ".hits > 100");
        case FOR_EACH -> document.put("for_each", "steps." + source + ".items");
        case POLLS -> document.put("until", "output.ready").put("every", "50ms").put("for", "10m");
        case CARRIES_ON -> document.put(tool.writes() ? "on_doubt" : "on_error", "continue");
        case UNDOABLE -> document.set("undo", undo());
        case OPTIONAL_SOURCE, TOGETHER -> {}
      }
    }
    if (tool.writes() && has(Trait.FOR_EACH)) {
      document.put("at_once", AT_ONCE);
    }
    if (shared()) {
      document.put("idempotency_key", id + "/${{ input.group }}");
      document.put("idempotency_window", window.toMillis() + "ms");
    }
    return document;
  }

  private ObjectNode undo() {
    var args = Json.object().put("receipt", "${{ output.receipt }}");
    return Json.object()
        .put("tool", tool.id())
        .set("args", has(Trait.FOR_EACH) ? args.put("item", "${{ item }}") : args);
  }

  /** Only workflows of one group may share a call, since no group spans two cohorts. */
  private String subject() {
    return tool.isShared() ? "group" : "service";
  }

  private ObjectNode argumentTemplates() {
    var args = Json.object().put(subject(), "${{ input." + subject() + " }}");
    if (!source.isEmpty()) {
      String value =
          has(Trait.OPTIONAL_SOURCE)
              ? "steps.%1$s != null ? steps.%1$s.value : 'none'".formatted(source)
              : "steps." + source + ".value";
      args.put("from", source).put("of", "${{ " + value + " }}");
    }
    if (has(Trait.FOR_EACH)) {
      args.put("item", "${{ item }}");
    }
    if (tool.writes()) {
      // No two replies have one serial, so a write that rests on an uncommitted reply shows it.
      args.put("after", "${{ steps." + source + ".serial }}")
          .put("group", "${{ input.group }}")
          .put("big", "${{ input.big }}");
    }
    return args;
  }

  /** Whether the serial run makes this step, given its source's output. */
  public boolean runs(JsonNode sourceOutput) {
    return !has(Trait.CONDITIONAL) || sourceOutput.path("hits").asInt() > 100;
  }

  /** The arguments of each call that the serial run makes. */
  public List<JsonNode> arguments(JsonNode input, JsonNode sourceOutput) {
    var args = Json.object();
    args.set(subject(), input.get(subject()));
    if (!source.isEmpty()) {
      args.put("from", source).put("of", sourceOutput.path("value").asText("none"));
    }
    if (tool.writes()) {
      args.set("after", sourceOutput.get("serial"));
      args.set("group", input.get("group"));
      args.set("big", input.get("big"));
    }
    if (!has(Trait.FOR_EACH)) {
      return List.of(args);
    }
    return sourceOutput
        .path("items")
        .valueStream()
        .map(item -> args.deepCopy().<JsonNode>set("item", item))
        .toList();
  }
}
