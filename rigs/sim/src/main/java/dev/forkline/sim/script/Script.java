package dev.forkline.sim.script;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import java.util.List;

/** A generated runbook. A deadline of 0 is none. */
public record Script(
    String name,
    List<ScriptStep> steps,
    Expr output,
    long deadlineMillis,
    boolean notices,
    boolean prepares,
    Groups groups,
    Safeguards safeguards,
    Wrapping wrapping) {

  public String idOf(int step) {
    return wrapping.idOf(step);
  }

  /** About half of those that are prepared have {@code prepare: all}. */
  public boolean preparesAll() {
    return prepares && steps.size() % 2 == 0;
  }

  public boolean tellsOfEnd() {
    return steps.size() % 3 == 0;
  }

  /** The runbook that the system is given. */
  public Json source() {
    ObjectNode runbook =
        JsonNodeFactory.instance.objectNode().put("kind", "runbook").put("name", name);
    ArrayNode written = runbook.putArray("steps");
    for (int step = 0; step < steps.size(); step = groups.end(step)) {
      ArrayNode list = groups.isMember(step) ? written.addObject().putArray("together") : written;
      for (ScriptStep each : steps.subList(step, groups.end(step))) {
        list.add(
            groups.atOnce(step) == 0
                ? withHint(each)
                : each.source().put("at_once", groups.atOnce(step)));
      }
    }
    runbook.put("output", ScriptStep.placeholder(output));
    if (preparesAll()) {
      runbook.put("prepare", "all");
    } else if (prepares) {
      runbook.put("prepare", true);
    }
    if (deadlineMillis > 0) {
      runbook.put("deadline", deadlineMillis + "ms");
    }
    for (String notice : notices ? List.of("on_failure", "on_doubt") : List.<String>of()) {
      runbook
          .putObject(notice)
          .put("tool", Toolbox.CHAT)
          .putObject("args")
          .put("text", notice + " ${{ failure.step }}: ${{ failure.reason }}");
    }
    safeguards.addTo(runbook);
    if (tellsOfEnd()) {
      runbook
          .putObject("on_end")
          .put("tool", Toolbox.CHAT)
          .putObject("args")
          .put("ended", "${{ workflow.status }}");
    }
    wrapping.applyTo(runbook);
    return Json.of(runbook);
  }

  /** In a third of the scripts, each plain read has a hint with its own arguments. */
  private ObjectNode withHint(ScriptStep step) {
    ObjectNode source = step.source();
    if (steps.size() % 3 == 0
        && step.action() instanceof ScriptStep.Use use
        && Toolbox.READS.contains(use.tool())
        && use.eachOf() == null
        && use.pollMillis() == 0) {
      String tool = Toolbox.READS.get(step.index() % Toolbox.READS.size());
      source.putObject("hint").put("tool", tool).set("args", source.get("args"));
    }
    return source;
  }
}
