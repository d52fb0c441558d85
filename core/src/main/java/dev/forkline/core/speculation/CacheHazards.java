package dev.forkline.core.speculation;

import dev.forkline.runbook.Destination;
import dev.forkline.runbook.Ordering;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolEffect;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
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
    // Going backwards: a step of each read that no barrier holds back yet, and the others' servers.
    var free = new LinkedHashMap<String, Step>();
    var checked = new LinkedHashSet<Destination>();
    for (Step step : steps.reversed()) {
      if (!step.isEnd() && Ordering.isBarrier(tools, step)) {
        for (Step read : List.copyOf(free.values())) {
          if (Ordering.holdsBack(tools, step, read)) {
            checked.add(Destination.of(tools.apply(read).url()));
            free.remove(read.tool());
          }
        }
      }
      Tool tool = step.tool() == null ? null : tools.apply(step);
      if (tool != null
          && tool.effect() != ToolEffect.WRITE
          && tool.command() == null
          && tool.mcpTool() == null) {
        // Equal queries may get one job, whose result is a GET.
        mayBeKept.set(step.index(), isGet(tool) || tool.endpoint().job() != null);
        // A redirect or a page can lead from any path to any other, but never to another server.
        askedAgain.set(step.index(), isGet(tool) && checked.contains(Destination.of(tool.url())));
        free.putIfAbsent(tool.name(), step);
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
