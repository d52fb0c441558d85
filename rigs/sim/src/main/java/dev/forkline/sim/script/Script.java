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
    Groups groups) {

  /** About half of those that are prepared have {@code prepare: all}. */
  public boolean preparesAll() {
    return prepares && steps.size() % 2 == 0;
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
                ? each.source()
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
    return Json.of(runbook);
  }
}
