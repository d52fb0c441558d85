package dev.forkline.runbook.model;

import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.scope.Outline;
import dev.forkline.runbook.tool.CallLimits;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a step's {@code hint}: a cheaper read, whose output is a guess at the step's. A step has
 * none by default, since only its author knows of one. Give one to a slow search that later reads
 * wait for. In the lab, hints made {@code triage-advised} 1.43 times as quick as {@code parallel}
 * mode, against 1.27 without. See journal/hints.md.
 */
final class Hint {
  private Hint() {}

  /** The hint as a step of its own, with its step's id and place. It never has a turn. */
  static @Nullable Step read(Field step, int index, Outline outline) {
    Field hint = step.get("hint");
    if (!hint.object(List.of("tool", "args"))) {
      return null;
    }
    step.forbid("cannot go with \"hint\"", "for_each", "until");
    Field name = hint.required("tool", "Name the read tool that gives the hint.");
    String tool = outline.tool(name);
    ToolEffect effect = outline.effectOf(tool);
    if (effect != null && effect != ToolEffect.READ) {
      name.reject(
          "a hint is a guess, but " + Wording.quote(tool) + " is a " + effect.word() + ".",
          "Name a tool with effect: read.");
    }
    var reads = new BitSet();
    var call =
        new Action.Call(
            tool, null, outline.reader(index, reads).object(hint.get("args")), null, false, null);
    return Step.ofHint(
        index, outline, call, reads.stream().toArray(), new CallLimits.Declared(hint, false));
  }
}
