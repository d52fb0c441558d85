package dev.forkline.runbook.file;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * One value from a file, with the lines that its parts came from.
 *
 * @param lines for each object and list, the line of each key or index
 * @param slips what was wrong in how it was written
 */
record Tree(
    JsonNode root,
    int line,
    IdentityHashMap<JsonNode, Map<String, Integer>> lines,
    List<Slip> slips) {
  record Slip(JsonPointer at, int line, String cause, String fix) {}

  /** The line of the nearest part of the pointer that exists. */
  int lineOf(JsonPointer pointer) {
    int nearest = line;
    JsonNode node = root;
    for (JsonPointer rest = pointer; !rest.matches(); rest = rest.tail()) {
      nearest =
          lines.getOrDefault(node, Map.of()).getOrDefault(rest.getMatchingProperty(), nearest);
      node =
          node.isArray()
              ? node.path(rest.getMatchingIndex())
              : node.path(rest.getMatchingProperty());
    }
    return nearest;
  }

  /** One item of a root that is a list, as a tree of its own. */
  Tree item(int index) {
    return part(JsonPointer.empty().appendIndex(index));
  }

  /** One member of a root that is an object, as a tree of its own. */
  Tree member(String name) {
    return part(JsonPointer.empty().appendProperty(name));
  }

  private Tree part(JsonPointer step) {
    List<Slip> own =
        slips.stream()
            .filter(slip -> slip.at().matchesProperty(step.getMatchingProperty()))
            .map(slip -> new Slip(slip.at().tail(), slip.line(), slip.cause(), slip.fix()))
            .toList();
    return new Tree(root.at(step), lineOf(step), lines, own);
  }
}
