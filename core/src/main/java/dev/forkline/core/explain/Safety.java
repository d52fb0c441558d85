package dev.forkline.core.explain;

import dev.forkline.core.state.Program;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.RunbookLock;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.Undo;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.List;

/** Says what a runbook's lock keeps apart, and what a failure would leave behind. */
final class Safety {
  private Safety() {}

  /** Empty if it has neither a lock nor an undo. */
  static List<String> of(Program program, Graph graph) {
    var lines = new ArrayList<String>();
    RunbookLock lock = Runbook.of(program.runbook()).lock();
    if (lock != null) {
      lines.add(
          "No call leaves before it has the lock %s. While another holds that, it %s."
              .formatted(
                  program.runbook().tree().at("/lock/key"), lock.skips() ? "is skipped" : "waits"));
    }
    var undone = new ArrayList<String>();
    var kept = new ArrayList<String>();
    for (Step step : graph.steps()) {
      Undo undo = step.undo();
      if (undo != null) {
        undone.addFirst(step.id() + " (by " + undo.step().tool() + ")");
      } else if (step.tool() != null && graph.tool(step).effect() == ToolEffect.WRITE) {
        kept.add(step.id());
      }
    }
    if (!undone.isEmpty()) {
      lines.add(
          "A failure undoes "
              + String.join(", then ", undone)
              + "."
              + (kept.isEmpty()
                  ? ""
                  : " These writes would stay: " + String.join(", ", kept) + "."));
    }
    return lines;
  }
}
