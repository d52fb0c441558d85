package dev.forkline.sim.lab;

import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.Workload;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A workload's tools and runbooks, in every namespace that is asked for. */
final class LabCatalog implements Catalog {
  private record Definitions(Map<String, Tool> tools, Map<String, Program> programs) {}

  private final Map<String, Definitions> byPath = new HashMap<>();
  private final Workload workload;
  private final Map<String, Integer> slots;
  private final Guessing guessing;

  LabCatalog(Setup setup) {
    workload = setup.workload();
    slots = setup.slots();
    guessing = setup.guessing();
  }

  private Definitions in(String namespace) {
    return byPath.computeIfAbsent(workload.pathOf(namespace), this::define);
  }

  private Definitions define(String path) {
    var defined = new Definitions(new HashMap<>(), new HashMap<>());
    var sources = new HashMap<String, Json>();
    for (String name : workload.tools().keySet()) {
      var url = "http://lab/" + name + path;
      sources.put(name, json(workload.toolDocument(name, url, slots.getOrDefault(name, 0), 1)));
    }
    sources.forEach((name, source) -> defined.tools.put(name, Tool.of(source)));
    for (var runbook : workload.runbooks()) {
      defined.programs.put(
          runbook.name(), Program.of(json(runbook.document(workload, 1)), sources));
    }
    return defined;
  }

  static Json json(Object value) {
    return Json.of(Documents.JSON.valueToTree(value));
  }

  @Override
  public long edition() {
    return 0;
  }

  @Override
  public @Nullable Program program(String namespace, String runbook) {
    return in(namespace).programs.get(runbook);
  }

  @Override
  public @Nullable Tool tool(String namespace, String name) {
    return in(namespace).tools.get(name);
  }

  /** A server that is behind every tool declares its limit once, for them all. */
  @Override
  public Map<String, Integer> serverLimits() {
    var server = workload.server();
    return server != null && server.declared() && server.tools().size() == workload.tools().size()
        ? Map.of("lab:80", server.slots())
        : Map.of();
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
