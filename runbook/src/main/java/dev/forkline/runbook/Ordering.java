package dev.forkline.runbook;

import java.util.List;
import java.util.function.Function;

/** Which steps may overtake which. {@code tools} gives the tool of a step that has one. */
public final class Ordering {
  private Ordering() {}

  /** Whether a step holds back any read. A poll does: it waits for the world to change. */
  public static boolean isBarrier(Function<Step, Tool> tools, Step step) {
    return step.tool() == null
        || step.poll() != null
        || tools.apply(step).effect() == ToolEffect.WRITE;
  }

  /** Whether a step may ever be called before its turn. */
  public static boolean mayStartEarly(Function<Step, Tool> tools, Step step) {
    if (step.tool() == null) {
      return false;
    }
    Tool tool = tools.apply(step);
    return tool.effect() == ToolEffect.READ && tool.freshForMillis() > 0 && !tool.mayBeCached();
  }

  /**
   * The steps before the first barrier, whether or not that is skipped. With {@code prepare: all} a
   * write is none, though it still {@link #holdsBack} the reads that it affects.
   */
  public static List<Step> preparableSteps(Function<Step, Tool> tools, Runbook runbook) {
    return runbook.steps().stream()
        .takeWhile(
            step ->
                step.isEnd()
                    || !isBarrier(tools, step)
                    || (runbook.preparesAll() && step.tool() != null && step.poll() == null))
        .toList();
  }

  /** Whether an earlier step keeps this read back, unless it is skipped. */
  public static boolean holdsBack(Function<Step, Tool> tools, Step earlier, Step read) {
    return isBarrier(tools, earlier)
        && (earlier.tool() == null
            || earlier.poll() != null
            || tools.apply(earlier).affects(tools.apply(read).name()));
  }
}
