package dev.forkline.runbook.arguments;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * An argument, or a field inside one, that has a value and is in none of its tool's requests.
 *
 * @param written whether its step spells out its name, which else comes with a computed object
 * @param missing the names beside it that a request reads, and that it may have been meant for:
 *     none that is given, or is written beside it
 * @param starved whether a request finds none of the names that it reads in that object
 * @param alone whether the object has no other field
 */
record UnsentArg(
    List<String> path, boolean written, Set<String> missing, boolean starved, boolean alone) {
  /** {@code written} has the names that the step spells out. */
  static List<UnsentArg> in(JsonNode args, JsonNode written, Tool tool) {
    var found = new ArrayList<UnsentArg>();
    collect(List.of(), args, written, tool.argsSent(), found);
    return found;
  }

  private static void collect(
      List<String> path, JsonNode value, JsonNode written, Usage sent, List<UnsentArg> found) {
    if (sent.isWhole() || (sent.parts().isEmpty() && !path.isEmpty())) {
      return;
    }
    var missing = new TreeSet<>(sent.parts().keySet());
    missing.removeIf(value::has);
    boolean starved = missing.size() == sent.parts().size();
    var unnamed = new TreeSet<>(missing);
    unnamed.removeIf(written::has);
    value.forEachEntry(
        (name, member) -> {
          if (sent.part(name) == null && !member.isNull()) {
            boolean spelt = written.has(name);
            found.add(
                new UnsentArg(
                    extend(path, name),
                    spelt,
                    spelt ? unnamed : missing,
                    starved,
                    value.size() == 1));
          }
        });
    sent.parts()
        .forEach(
            (key, usage) ->
                collect(extend(path, key), part(value, key), part(written, key), usage, found));
  }

  private static JsonNode part(JsonNode value, String key) {
    return value.at(JsonPointer.empty().appendProperty(key));
  }

  private static List<String> extend(List<String> path, String key) {
    var longer = new ArrayList<>(path);
    longer.add(key);
    return longer;
  }

  String name() {
    return path.getLast();
  }

  boolean isIn(Usage usage) {
    Usage rest = usage;
    for (String key : path) {
      rest = rest == null ? null : rest.part(key);
    }
    return rest != null;
  }

  /**
   * Whether the call must not be made without it, since it may be meant for a name that is missing.
   * How alike the two names are is no evidence: an alert's "code" is no misspelt "node".
   */
  boolean mayBeMisnamed(Tool tool) {
    if (missing.isEmpty()) {
      return false;
    }
    if (written) {
      return tool.deletes() || !tool.names(path);
    }
    if (tool.effect() != ToolEffect.WRITE || tool.ignoresSpareArgs()) {
      return false;
    }
    if (tool.deletes()) {
      return starved || !tool.names(path);
    }
    // A request that cannot do without the missing name fails by itself, if it comes to read that.
    return (alone || isBesideAnOptionalPick(tool)) && !tool.names(path);
  }

  boolean isBesideAnOptionalPick(Tool tool) {
    return WholeObjects.hasOptionalPick(tool, path.subList(0, path.size() - 1));
  }

  @Override
  public String toString() {
    return Wording.quote(String.join(".", path));
  }
}
