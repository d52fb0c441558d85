package dev.forkline.core.predictor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns an output that repeats a clue into a pattern, and back. Having seen "cart-db" for the
 * service "cart", the tables can then guess "search-db" for a service that they have never met.
 */
final class Echoes {
  /** Stands on both sides of a clue's name. Unicode reserves it for a program's own use. */
  private static final String MARK = "\uFDD0";

  /** Shorter values turn up in an output by chance. */
  private static final int MIN_CHARS = 3;

  private Echoes() {}

  /** Whether an output repeats a clue anywhere. */
  static boolean repeats(JsonNode output, Clue clue) {
    for (JsonNode part : output) {
      if (repeats(part, clue)) {
        return true;
      }
    }
    return output.isValueNode() && !toPatternLeaf(output, List.of(clue)).equals(output);
  }

  /** Replaces each echo of a clue with the clue's name. The first clue that fits wins. */
  static JsonNode toPattern(JsonNode output, List<Clue> clues) {
    JsonNode pattern =
        clues.isEmpty() ? null : mapLeaves(output, leaf -> toPatternLeaf(leaf, clues));
    return pattern == null ? output : pattern;
  }

  /** Whether a pattern has a place for any clue. */
  static boolean areIn(JsonNode pattern) {
    return pattern.isTextual()
        ? pattern.textValue().contains(MARK)
        : pattern.valueStream().anyMatch(Echoes::areIn);
  }

  /** Puts this question's clues into a pattern; null if one of them is missing. */
  static @Nullable JsonNode fill(JsonNode pattern, List<Clue> clues) {
    return mapLeaves(pattern, leaf -> fillLeaf(leaf, clues));
  }

  private static JsonNode toPatternLeaf(JsonNode leaf, List<Clue> clues) {
    if (!(leaf.isTextual() || leaf.isNumber()) || leaf.asText().length() < MIN_CHARS) {
      return leaf;
    }
    for (Clue clue : clues) {
      if (clue.value().equals(leaf)) {
        return TextNode.valueOf(MARK + clue.name() + MARK);
      }
    }
    for (Clue clue : clues) {
      String word = clue.value().textValue();
      int at = word != null && leaf.isTextual() ? indexOfWord(leaf.textValue(), word) : -1;
      if (word != null && at >= 0) {
        String text = leaf.textValue();
        return TextNode.valueOf(
            text.substring(0, at) + MARK + clue.name() + MARK + text.substring(at + word.length()));
      }
    }
    return leaf;
  }

  private static int indexOfWord(String text, String word) {
    int at = word.length() < MIN_CHARS ? -1 : text.indexOf(word);
    int end = at + word.length();
    boolean whole =
        at >= 0
            && (at == 0 || !Character.isLetterOrDigit(text.charAt(at - 1)))
            && (end == text.length() || !Character.isLetterOrDigit(text.charAt(end)));
    return whole ? at : -1;
  }

  private static @Nullable JsonNode fillLeaf(JsonNode leaf, List<Clue> clues) {
    if (!leaf.isTextual() || !leaf.textValue().contains(MARK)) {
      return leaf;
    }
    String[] parts = leaf.textValue().split(MARK, -1);
    for (Clue clue : clues) {
      if (parts.length == 3 && clue.name().equals(parts[1])) {
        return parts[0].isEmpty() && parts[2].isEmpty()
            ? clue.value()
            : TextNode.valueOf(parts[0] + clue.value().asText() + parts[2]);
      }
    }
    return null;
  }

  private static @Nullable JsonNode mapLeaves(
      JsonNode tree, Function<JsonNode, @Nullable JsonNode> change) {
    if (tree.isObject()) {
      var object = JsonNodeFactory.instance.objectNode();
      for (var field : tree.properties()) {
        JsonNode value = mapLeaves(field.getValue(), change);
        if (value == null) {
          return null;
        }
        object.set(field.getKey(), value);
      }
      return object;
    }
    if (tree.isArray()) {
      var array = JsonNodeFactory.instance.arrayNode(tree.size());
      for (JsonNode item : tree) {
        JsonNode value = mapLeaves(item, change);
        if (value == null) {
          return null;
        }
        array.add(value);
      }
      return array;
    }
    return change.apply(tree);
  }
}
