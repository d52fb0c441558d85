package dev.forkline.bench.workload;

import static dev.forkline.bench.workload.Workload.require;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A step of a {@link RunbookSpec}, or a group of writes. Its times are the workload's seconds.
 *
 * @param hint a cheaper tool that is asked with the same arguments
 */
public record StepSpec(
    String id,
    @Nullable String tool,
    @JsonProperty("if") @Nullable String condition,
    Map<String, Object> args,
    @Nullable String onError,
    @Nullable String forEach,
    @Nullable Integer atOnce,
    @Nullable String until,
    double every,
    @JsonProperty("wait") double pause,
    @Nullable String end,
    @Nullable String hint,
    @Nullable List<StepSpec> together) {

  public StepSpec {
    require(id != null || together != null, "a step needs an id");
    require(
        Stream.of(tool != null, pause > 0, end != null, together != null).filter(is -> is).count()
            == 1,
        "a step needs exactly one of tool, wait, end and together");
    require(end == null || end.equals("completed"), "end must be completed");
    require(until == null || every > 0, "until needs every, in seconds");
    require(atOnce == null || atOnce > 0, "at_once must be 1 or more");
    id = id == null ? "" : id;
    args = args == null ? Map.of() : args;
  }

  /** Those of a group, or else the step itself. */
  public List<StepSpec> members() {
    return together == null ? List.of(this) : together;
  }

  /** Whether it is a wait or a poll, which no later read may pass. */
  public boolean holdsAllBack() {
    return pause > 0 || until != null;
  }

  Map<String, Object> document(@Nullable String sharedTool, double timeScale) {
    if (together != null) {
      return Map.of(
          "together", together.stream().map(it -> it.document(sharedTool, timeScale)).toList());
    }
    var document = new LinkedHashMap<String, Object>();
    document.put("id", id);
    document.put("tool", tool);
    document.put("if", condition);
    document.put("for_each", forEach);
    document.put("at_once", atOnce);
    document.put("args", tool == null ? null : args);
    document.put("hint", hint == null ? null : Map.of("tool", hint, "args", args));
    document.put("until", until);
    document.put("every", every == 0 ? null : Documents.duration(every * timeScale));
    document.put("wait", pause == 0 ? null : Documents.duration(pause * timeScale));
    document.put("end", end);
    document.put("on_error", onError);
    document.values().removeIf(Objects::isNull);
    if (sharedTool != null && sharedTool.equals(tool)) {
      document.put("idempotency_key", "${{ input.group }}/" + id);
      document.put("idempotency_window", "30m");
    }
    return document;
  }
}
