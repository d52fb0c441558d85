package dev.forkline.core.speculation;

import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolEffect;
import java.util.List;

/** Says which steps keep a later read from starting early, unless they are skipped. */
final class Barriers {
  private Barriers() {}

  /** Whether a step holds back any read. A poll does: it waits for the world to change. */
  static boolean isOne(Outlook outlook, Step step) {
    return step.tool() == null
        || step.poll() != null
        || outlook.tool(step).effect() == ToolEffect.WRITE;
  }

  /** Whether a step may ever be called before its turn. */
  static boolean mayStartEarly(Outlook outlook, Step step) {
    if (step.tool() == null) {
      return false;
    }
    Tool tool = outlook.tool(step);
    return tool.effect() == ToolEffect.READ && tool.freshForMillis() > 0;
  }

  /** Whether a step for which {@link #isOne} holds keeps this read back. */
  static boolean holdsBack(Outlook outlook, Step barrier, Step read) {
    return barrier.tool() == null
        || barrier.poll() != null
        || outlook.tool(barrier).affects(outlook.tool(read).name());
  }

  /** Whether a step may be called now, although these barriers before it have not finished. */
  static boolean allPassed(Outlook outlook, List<Step> barriers, Step step) {
    if (!mayStartEarly(outlook, step)) {
      return false;
    }
    for (Step barrier : barriers) {
      if (holdsBack(outlook, barrier, step)) {
        return false;
      }
    }
    return true;
  }
}
