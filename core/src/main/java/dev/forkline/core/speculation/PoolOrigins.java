package dev.forkline.core.speculation;

import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Use;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Finds the pools whose values each step's output may hold: its own tool's, and those that reach
 * its arguments, since a reply may repeat them.
 */
final class PoolOrigins {
  private PoolOrigins() {}

  /** By step. Each set is sorted. */
  static List<Set<String>> of(Function<Step, Tool> tools, List<Step> steps) {
    var origins = new ArrayList<Set<String>>(steps.size());
    for (Step step : steps) {
      var pools = new TreeSet<String>();
      String own = step.tool() == null ? null : tools.apply(step).pool();
      if (own != null) {
        pools.add(own);
      }
      for (int source : step.dependencies()) {
        if (!origins.get(source).isEmpty() && !onlyTests(step, source)) {
          pools.addAll(origins.get(source));
        }
      }
      origins.add(pools.isEmpty() ? Set.of() : pools);
    }
    return origins;
  }

  /** Whether the tool of a confirmed step has changed its pool since the workflow began. */
  static boolean haveMoved(Outlook outlook) {
    return outlook.runbook().steps().subList(0, outlook.turn()).stream()
        .filter(step -> step.tool() != null)
        .anyMatch(
            step -> !Objects.equals(outlook.tool(step).pool(), outlook.pinnedTool(step).pool()));
  }

  /** A step that is read by a computed id may have no use listed. */
  private static boolean onlyTests(Step step, int source) {
    List<Use> uses = step.uses().stream().filter(use -> use.step() == source).toList();
    return !uses.isEmpty() && uses.stream().allMatch(Use::inCondition);
  }
}
