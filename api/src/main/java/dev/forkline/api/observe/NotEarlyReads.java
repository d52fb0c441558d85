package dev.forkline.api.observe;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.caching.NotEarly;
import dev.forkline.core.explain.LateReads;
import dev.forkline.core.speculation.StepStatistics;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.tool.Tool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which reads of a namespace caches keep to their turns just now, for one answer. Coordinators
 * share their findings, so this node's speak for the cluster.
 */
public final class NotEarlyReads {
  private final Coordinator coordinator;
  private final String namespace;
  private @Nullable Map<String, List<StepStatistics>> times;

  public NotEarlyReads(Coordinator coordinator, String namespace) {
    this.coordinator = coordinator;
    this.namespace = namespace;
  }

  /** Null if no cache keeps it waiting, as for a tool that is never called early anyway. */
  @Nullable String reason(Tool tool) {
    if (!tool.isPlainRead()) {
      return null;
    }
    NotEarly objection = coordinator.speculator().cacheEvidence().objection(namespace, tool);
    return objection == null ? null : objection.reason();
  }

  /** Null if there are none. */
  public @Nullable LateReads of(String runbook) {
    Program program = coordinator.catalog().program(namespace, runbook);
    if (program == null) {
      return null;
    }
    var reasons = new HashMap<String, String>();
    program.tools().forEach((name, tool) -> reasons.compute(name, (_, _) -> reason(Tool.of(tool))));
    LateReads late = reasons.isEmpty() ? null : LateReads.of(program, reasons, timesOf(runbook));
    return late == null || late.reads().isEmpty() ? null : late;
  }

  private List<StepStatistics> timesOf(String runbook) {
    if (times == null) {
      times =
          coordinator.speculator().statistics(namespace).stream()
              .collect(Collectors.groupingBy(StepStatistics::runbook));
    }
    return times.getOrDefault(runbook, List.of());
  }
}
