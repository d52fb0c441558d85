package dev.forkline.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.port.Catalog;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Restore;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.script.Toolbox;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A coordinator's copy of the definitions. Every namespace has the same. */
final class CatalogCopy implements Catalog {
  Definitions definitions;

  private final PlantedBugs bugs;
  private final @Nullable Restore restore;
  private final Map<String, Integer> serverLimits;

  CatalogCopy(
      PlantedBugs bugs, Definitions definitions, @Nullable Restore restore, int serverLimit) {
    this.bugs = bugs;
    this.definitions = definitions;
    this.restore = restore;
    serverLimits = serverLimit == 0 ? Map.of() : Map.of(Toolbox.SERVER, serverLimit);
  }

  @Override
  public Map<String, Integer> serverLimits() {
    return serverLimits;
  }

  /** As in a cluster that was upgraded, so that the survey of older keys meets every fault. */
  @Override
  public boolean mayHaveOlderKeys() {
    return true;
  }

  @Override
  public @Nullable Restore restore() {
    return restore;
  }

  @Override
  public Program program(String namespace, String name) {
    Json runbook = requireNonNull(definitions.runbooks().get(name));
    var tools = new HashMap<String, Json>();
    Runbook.of(runbook).tools().forEach(tool -> tools.put(tool, tool(namespace, tool).source()));
    return Program.of(runbook, tools);
  }

  @Override
  public Tool tool(String namespace, String name) {
    bugs.maybeThrow(namespace + "/" + name);
    return requireNonNull(definitions.tools().get(name));
  }

  /** It is asked as each record is made, and so between the parts of a move. */
  @Override
  public int format() {
    bugs.maybeThrow(null);
    return Catalog.super.format();
  }

  @Override
  public boolean holds(String namespace, String runbook, String tool) {
    return definitions.held().contains(tool);
  }

  @Override
  public Guessing guessing(String namespace, String runbook, String tool) {
    return definitions.guessing();
  }
}
