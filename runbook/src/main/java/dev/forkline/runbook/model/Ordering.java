package dev.forkline.runbook.model;

import dev.forkline.runbook.scope.Use;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.Arrays;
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

  /** Whether a step may ever be called before its turn. A GET may need evidence first. */
  public static boolean mayStartEarly(Function<Step, Tool> tools, Step step) {
    if (step.tool() == null) {
      return false;
    }
    Tool tool = tools.apply(step);
    return tool.isPlainRead() && !tool.mayBeCached();
  }

  /**
   * The steps before the first barrier, whether or not that is skipped. With {@code prepare: all} a
   * write is none, though it still {@link #holdsBack} the reads that it affects.
   */
  public static List<Step> preparableSteps(Function<Step, Tool> tools, Runbook runbook) {
    return preparableSteps(tools, runbook.steps(), runbook.preparesAll());
  }

  /** The same, whatever the runbook says. */
  public static List<Step> preparableSteps(
      Function<Step, Tool> tools, List<Step> steps, boolean pastWrites) {
    return steps.stream()
        .takeWhile(
            step -> step.isEnd() || !isBarrier(tools, step) || (pastWrites && isWrite(tools, step)))
        .toList();
  }

  /** Whether an earlier step keeps this read back, unless it is skipped. */
  public static boolean holdsBack(Function<Step, Tool> tools, Step earlier, Step read) {
    return isBarrier(tools, earlier)
        && (earlier.tool() == null
            || earlier.poll() != null
            || tools.apply(earlier).affects(tools.apply(read).name()));
  }

  private static boolean isWrite(Function<Step, Tool> tools, Step step) {
    return step.action() instanceof Action.Call && tools.apply(step).effect() == ToolEffect.WRITE;
  }

  /**
   * Whether a scout may be sent for a later read while this step is still to end. A kind of step
   * must be named here for that, since one that waits for consent or for a lock must stop them.
   */
  public static boolean letsScoutsPass(Step step) {
    return step.action() instanceof Action.Call || step.action() instanceof Action.Wait;
  }

  /** Whether a scout could help the reads behind a barrier, since one of them needs another. */
  public static boolean holdsBackAChain(
      Function<Step, Tool> tools, List<Step> steps, Step barrier) {
    return steps.stream()
        .skip(barrier.index())
        .limit(Use.REACH)
        .filter(step -> mayStartEarly(tools, step))
        .flatMapToInt(step -> Arrays.stream(step.dependencies()))
        .anyMatch(source -> source > barrier.index() && mayStartEarly(tools, steps.get(source)));
  }
}
