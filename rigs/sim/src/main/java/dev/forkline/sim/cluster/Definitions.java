package dev.forkline.sim.cluster;

import dev.forkline.core.port.Catalog;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** One version of the catalog. Each coordinator gets a new one in its own time. */
record Definitions(
    Map<String, Json> runbooks,
    Map<String, Tool> tools,
    Set<String> held,
    Catalog.Guessing guessing) {

  Definitions with(Tool tool) {
    var changed = new HashMap<>(tools);
    changed.put(tool.name(), tool);
    return new Definitions(runbooks, changed, held, guessing);
  }

  Definitions holding(Set<String> writes) {
    return new Definitions(runbooks, tools, writes, guessing);
  }

  Definitions with(Catalog.Guessing changed) {
    return new Definitions(runbooks, tools, held, changed);
  }
}
