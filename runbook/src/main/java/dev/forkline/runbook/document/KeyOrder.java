package dev.forkline.runbook.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Where the order of an object's keys is kept. A tool may read meaning into it, as in a sort by
 * several fields, so it stays in arguments, and in every value that can reach one. A definition's
 * own fields are sorted, so that two spellings of it are equal.
 */
public final class KeyOrder {
  /** Paths that start with the document's kind. */
  private static final Pattern VALUES =
      Pattern.compile(
          String.join(
              "|",
              "runbook/" + Includes.FIELD,
              "runbook/(steps/\\d+(/steps/\\d+)?(/together/\\d+)?(/undo|/hint|/approval/notify)?|on_failure|on_doubt|on_end)/args",
              "runbook/((steps/\\d+/)+for_each|inputs/.*/default)",
              "route/input/[^/]*/value",
              "tool(/job/(poll|fetch|cancel))?/(body|query/.*|form/.*)",
              "tool/(output|pages/next/.*|settle/(args|output))"),
          Pattern.DOTALL);

  /** No pattern above is longer, and a document may be far deeper. */
  private static final int MAX_NAME_DEPTH = 8;

  private KeyOrder() {}

  /** A definition as it is stored. Throws as {@link Json#of(JsonNode, int)} does. */
  public static Json ofDefinition(JsonNode definition, int maxBytes) {
    return Json.inOrder(sortedAbove(definition, definition.path("kind").asText(), 0), maxBytes);
  }

  /** The same, for one that is known to be within the limits. */
  public static Json ofDefinition(JsonNode definition) {
    return Json.inOrder(sortedAbove(definition, definition.path("kind").asText(), 0));
  }

  /** Inputs: their names are sorted, and their values stay as they are. */
  public static Json ofNamed(JsonNode values, int maxBytes) {
    return Json.inOrder(values.isObject() ? withSortedNames(values) : values, maxBytes);
  }

  /** A value as a workflow of this dialect passes it on. */
  public static Json ofValue(JsonNode value, Dialect dialect, int maxBytes) {
    return dialect != Dialect.ORIGINAL ? Json.inOrder(value, maxBytes) : Json.of(value, maxBytes);
  }

  /** The same, for one that is made of parts that are within the limits. */
  public static Json ofValue(JsonNode value, Dialect dialect) {
    return dialect != Dialect.ORIGINAL ? Json.inOrder(value) : Json.of(value);
  }

  private static JsonNode sortedAbove(JsonNode node, String path, int depth) {
    if (!node.isContainerNode() || depth > MAX_NAME_DEPTH || VALUES.matcher(path).matches()) {
      return node;
    }
    if (node.isArray()) {
      var items = JsonNodeFactory.instance.arrayNode(node.size());
      node.forEach(item -> items.add(sortedAbove(item, path + "/" + items.size(), depth + 1)));
      return items;
    }
    ObjectNode sorted = withSortedNames(node);
    for (var field : sorted.properties()) {
      field.setValue(sortedAbove(field.getValue(), path + "/" + field.getKey(), depth + 1));
    }
    return sorted;
  }

  /** A shallow copy. */
  public static ObjectNode withSortedNames(JsonNode object) {
    ObjectNode sorted = JsonNodeFactory.instance.objectNode();
    object
        .propertyStream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(field -> sorted.set(field.getKey(), field.getValue()));
    return sorted;
  }
}
