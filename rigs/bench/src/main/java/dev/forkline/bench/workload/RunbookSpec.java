package dev.forkline.bench.workload;

import static dev.forkline.bench.workload.Workload.require;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A runbook, in the part of the language that the oracle understands.
 *
 * @param input the name of its one input; without it, it gets {@code service} and {@code group}
 */
public record RunbookSpec(
    String name,
    @Nullable String input,
    List<StepSpec> steps,
    @Nullable Map<String, Object> output) {
  public RunbookSpec {
    require(name != null && steps != null, "it needs name and steps");
  }

  /** The steps as a workflow's state lists them: a group's members stand in its place. */
  public List<StepSpec> entries() {
    return steps.stream().flatMap(step -> step.members().stream()).toList();
  }

  /** The runbook as Forkline gets it. */
  public Map<String, Object> document(Workload workload, double timeScale) {
    var sharedTool = workload.bursts() == null ? null : workload.bursts().shared();
    var document = new LinkedHashMap<String, Object>();
    document.put("kind", "runbook");
    document.put("name", name);
    if (input != null) {
      document.put("inputs", Map.of(input, "string"));
    }
    if (workload.deadline() > 0) {
      document.put("deadline", workload.deadline() + "s");
    }
    if (workload.prepares() != null) {
      document.put("prepare", workload.prepares().all() ? "all" : true);
    }
    document.put("steps", steps.stream().map(it -> it.document(sharedTool, timeScale)).toList());
    if (output != null) {
      document.put("output", output);
    }
    return document;
  }
}
