package dev.forkline.sim.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A script's undos and its lock.
 *
 * @param undos by step, the tool that takes its write back
 * @param ifBusy null if it has no lock. Every script's lock has its workflow's service as its key.
 */
public record Safeguards(Map<Integer, String> undos, @Nullable String ifBusy) {
  static final Safeguards NONE = new Safeguards(Map.of(), null);

  public boolean locks() {
    return ifBusy != null;
  }

  /**
   * An undo has its write's arguments, and this one. At an odd step it fails on a garbled reply.
   */
  public static @Nullable String nameIn(int step, JsonNode reply) {
    return reply.path("reply").asText(step % 2 == 0 ? Expr.NONE : null);
  }

  void addTo(ObjectNode runbook) {
    for (JsonNode step : runbook.findParents("id")) {
      int index = ScriptStep.indexOf(step.path("id").asText());
      if (undos.containsKey(index)) {
        String name =
            index % 2 == 0 ? "output != null ? output.reply : '" + Expr.NONE + "'" : "output.reply";
        ObjectNode args = step.path("args").<ObjectNode>deepCopy().put("of", "${{ " + name + " }}");
        ((ObjectNode) step).putObject("undo").put("tool", undos.get(index)).set("args", args);
      }
    }
    if (locks()) {
      runbook.putObject("lock").put("key", "${{ input.service }}").put("if_busy", ifBusy);
    }
  }
}
