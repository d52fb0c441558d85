package dev.forkline.runbook.arguments;

import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.WrittenNames;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses a write that passes a whole object to a tool that picks optional fields from it. Nothing
 * could tell a misspelt field of that object from a spare one, so the definitions must say.
 */
final class WholeObjects {
  private WholeObjects() {}

  /** {@code inputs} are those that the runbook declares. */
  static void check(Field args, Template given, Tool tool, Set<String> inputs) {
    if (tool.effect() != ToolEffect.WRITE || tool.ignoresSpareArgs()) {
      return;
    }
    optionalPicks(tool)
        .forEach(
            (object, name) -> {
              if (WrittenNames.comeWithData(given, object)
                  && !(object.isEmpty() && isSentInput(given, tool, inputs))) {
                Field field = args;
                for (String key : object) {
                  field = field.node().has(key) ? field.get(key) : field;
                }
                field.reject(
                    "the %s picks the optional %s from this whole object, so a misspelt field would be left out unnoticed."
                        .formatted(tool, Wording.quote(name)),
                    "Name each field that the step passes, or give the tool ignore_spare_args: true.");
              }
            });
  }

  /** Declared inputs are spelt out too, and no other is admitted. */
  private static boolean isSentInput(Template given, Tool tool, Set<String> inputs) {
    return given instanceof Template.Value(var expression)
        && expression.source().equals("input")
        && !inputs.isEmpty()
        && tool.argsSent().parts().keySet().containsAll(inputs);
  }

  static boolean hasOptionalPick(Tool tool, List<String> object) {
    return optionalPicks(tool).containsKey(object);
  }

  /** For each object that is not sent whole, a name that the request can do without. */
  private static Map<List<String>, String> optionalPicks(Tool tool) {
    var picks = new LinkedHashMap<List<String>, String>();
    for (AccessPath access : tool.endpoint().argsReadByRequest()) {
      List<String> keys = access.hops().stream().map(AccessPath.Hop::key).toList();
      Usage sent = tool.argsSent();
      boolean optional = false;
      for (int i = 0; i < keys.size() && sent != null && !sent.isWhole(); i++) {
        AccessPath.Hop hop = access.hops().get(i);
        optional |=
            hop.optional()
                || (i == keys.size() - 1 && access.purpose() == AccessPath.Purpose.PRESENCE);
        if (optional && !hop.isIndex()) {
          picks.putIfAbsent(keys.subList(0, i), hop.key());
        }
        sent = sent.part(hop.key());
      }
    }
    return picks;
  }
}
