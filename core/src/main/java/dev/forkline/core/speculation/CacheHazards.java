package dev.forkline.core.speculation;

import dev.forkline.runbook.Ordering;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.tool.PathPattern;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;

/**
 * Finds the guesses whose replies a cache could give to a read that must follow a barrier. A plain
 * nginx keeps the reply to a GET whatever that asks, and shows no sign of itself. Immutable.
 */
final class CacheHazards {
  private final BitSet mayBeKept = new BitSet();
  private final BitSet askedAgain = new BitSet();

  CacheHazards(Function<Step, Tool> tools, List<Step> steps) {
    // The last step of each tool, by whether a barrier holds it back from where we stand.
    var free = new LinkedHashMap<String, Step>();
    var heldBack = new LinkedHashMap<String, PathPattern>();
    for (Step step : steps.reversed()) {
      if (!step.isEnd() && Ordering.isBarrier(tools, step)) {
        free.forEach(
            (name, read) -> {
              if (Ordering.holdsBack(tools, step, read)) {
                heldBack.computeIfAbsent(name, _ -> PathPattern.of(tools.apply(read)));
              }
            });
        free.keySet().removeIf(heldBack::containsKey);
      }
      Tool tool = step.tool() == null ? null : tools.apply(step);
      if (tool != null && isGet(tool)) {
        mayBeKept.set(step.index());
        askedAgain.set(
            step.index(), heldBack.values().stream().anyMatch(PathPattern.of(tool)::overlaps));
        free.putIfAbsent(tool.name(), step);
      } else if (tool != null && tool.endpoint().job() != null) {
        mayBeKept.set(step.index()); // Equal queries may get one id, whose result is a GET.
      }
    }
  }

  /** If the barrier did run, the real read would ask just what the guess had. */
  boolean allowGuessedSkip(Step barrier, int read) {
    return barrier.isEnd() || !mayBeKept.get(read);
  }

  /** Whether, on a wrong guess, it could make the request of a read behind a later barrier. */
  boolean mayForestallACheck(int read) {
    return askedAgain.get(read);
  }

  private static boolean isGet(Tool tool) {
    return tool.endpoint().method().equals("GET") || tool.endpoint().method().equals("HEAD");
  }
}
