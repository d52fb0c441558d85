package dev.forkline.sim.lab;

import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.Workload;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A workload's tools and runbooks, the same in every namespace. */
final class LabCatalog implements Catalog {
  private final Map<String, Tool> tools = new HashMap<>();
  private final Map<String, Program> programs = new HashMap<>();
  private final Guessing guessing;

  LabCatalog(Setup setup) {
    Workload workload = setup.workload();
    guessing = setup.guessing();
    Map<String, Integer> limits = LabSlots.declared(setup);
    var sources = new HashMap<String, Json>();
    workload
        .tools()
        .forEach(
            (name, tool) ->
                sources.put(
                    name, json(tool.document(name, "http://lab/", limits.getOrDefault(name, 0)))));
    sources.forEach((name, source) -> tools.put(name, Tool.of(source)));
    for (var runbook : workload.runbooks()) {
      programs.put(runbook.name(), Program.of(json(runbook.document(workload)), sources));
    }
  }

  static Json json(Object value) {
    return Json.of(Documents.JSON.valueToTree(value));
  }

  @Override
  public @Nullable Program program(String namespace, String runbook) {
    return programs.get(runbook);
  }

  @Override
  public @Nullable Tool tool(String namespace, String name) {
    return tools.get(name);
  }

  @Override
  public boolean holds(String namespace, String runbook, String tool) {
    return false;
  }

  @Override
  public Guessing guessing(String namespace, String runbook, String tool) {
    return guessing;
  }
}
