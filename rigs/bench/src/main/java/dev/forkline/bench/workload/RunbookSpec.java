package dev.forkline.bench.workload;

import static dev.forkline.bench.workload.Workload.require;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A runbook, in the part of the language that the oracle understands. */
public record RunbookSpec(String name, List<Step> steps, Map<String, Object> output) {
  public RunbookSpec {
    require(name != null && steps != null && output != null, "it needs name, steps and output");
  }

  public record Step(
      String id,
      String tool,
      @JsonProperty("if") @Nullable String condition,
      Map<String, Object> args) {
    public Step {
      require(id != null && tool != null && args != null, "a step needs id, tool and args");
    }

    private Map<String, Object> document(@Nullable String sharedTool) {
      var document = new LinkedHashMap<String, Object>();
      document.put("id", id);
      document.put("tool", tool);
      if (condition != null) {
        document.put("if", condition);
      }
      document.put("args", args);
      if (tool.equals(sharedTool)) {
        document.put("idempotency_key", "${{ input.group }}/" + id);
        document.put("idempotency_window", "30m");
      }
      return document;
    }
  }

  /** The runbook as Forkline gets it. */
  public Map<String, Object> document(Workload workload) {
    var sharedTool = workload.bursts() == null ? null : workload.bursts().shared();
    var document = new LinkedHashMap<String, Object>();
    document.put("kind", "runbook");
    document.put("name", name);
    if (workload.deadline() > 0) {
      document.put("deadline", workload.deadline() + "s");
    }
    if (workload.prepares() != null) {
      document.put("prepare", true);
    }
    document.put("steps", steps.stream().map(step -> step.document(sharedTool)).toList());
    document.put("output", output);
    return document;
  }
}
