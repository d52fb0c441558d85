package dev.forkline.sim.cluster;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.guard.CallGate.Permit;
import dev.forkline.core.guard.CallGate.Target;
import dev.forkline.core.guard.Guard;
import dev.forkline.core.guard.ToolId;
import dev.forkline.core.guard.ToolStatistics;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolAddress;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.World;

/** What one node's gate owes the calls whose turn has come. */
record GateRules(World world, Guard guard, CatalogCopy catalog, CountedPlanner planner) {

  /** A read counts as extra by its workflow's turn, whatever its leader has called it. */
  void checkConfirmed(Target target, Permit permit, long now) {
    if (target.read() != null && planner.isAheadOfItsTurn(target.read())) {
      require(permit.isGranted(), "an extra call starts at once or not at all", target.read());
      checkExtra(target, now);
    } else if (!isLimited(toolOf(target))) {
      require(countsOf(target, now).queued() == 0, "only a declared limit holds a call", target);
    }
  }

  /** It has just been granted. */
  void checkExtra(Target target, long now) {
    ToolStatistics counts = countsOf(target, now);
    require(counts.queued() == 0, "no extra call passes one in its turn", target);
    int limit = toolOf(target).maxConcurrency();
    // A lease goes by the earlier limit until it is renewed.
    boolean keepsAReserve =
        limit > 0
            && !catalog.definitions.guessing().unlimited()
            && !world.mix().has(Fault.REDEFINITION);
    require(
        !keepsAReserve || counts.open() <= limit - Math.ceil(Math.sqrt(limit) / 2),
        "no extra call takes the reserve",
        target);
  }

  private Tool toolOf(Target target) {
    return requireNonNull(catalog.definitions.tools().get(target.tool().name()));
  }

  private boolean isLimited(Tool tool) {
    return tool.maxConcurrency() > 0
        || tool.maxRate() > 0
        || catalog.serverLimits().containsKey(ToolAddress.of(tool).server());
  }

  private ToolStatistics countsOf(Target target, long now) {
    var id = new ToolId(target.namespace(), target.tool().name());
    return guard.statistics(now).stream()
        .filter(counts -> counts.tool().equals(id))
        .findFirst()
        .orElseThrow();
  }
}
