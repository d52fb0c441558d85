package dev.forkline.core.predictor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns an output that repeats a clue into a pattern, and back. Having seen "cart-db" for the
 * service "cart", the tables can then guess "search-db" for a service that they have never met.
 */
final class CluePatterns {
  /** Stands on both sides of a clue's name. Unicode reserves it for a program's own use. */
  private static final String MARK = "\uFDD0";

  /** Shorter values turn up in an output by chance. */
  static final int MIN_CHARS = 3;

  /** A clue that answers repeat, at this rate. */
  record Source(Clue clue, double rate) {
    /** Of two that do as well, the one that is known sooner is better. */
    private double merit() {
      return rate + (Clue.isOutput(clue.name()) ? 0 : Clue.isArgument(clue.name()) ? 0.1 : 0.2);
    }
  }

  private static final Comparator<Source> BEST_FIRST =
      Comparator.<Source>comparingInt(source -> source.clue().value().asText().length())
          .thenComparingDouble(Source::merit)
          .reversed();

  private CluePatterns() {}

  /** Whether an output repeats a clue anywhere. */
  static boolean repeats(JsonNode output, Clue clue) {
    for (JsonNode part : output) {
      if (repeats(part, clue)) {
        return true;
      }
    }
    return output.isValueNode() && !toPatternLeaf(output, List.of(clue)).equals(output);
  }

  /** The order in which a pattern should try them. */
  static List<Clue> ranked(List<Source> sources) {
    return sources.isEmpty()
        ? List.of()
        : sources.stream().sorted(BEST_FIRST).map(Source::clue).toList();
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
        : pattern.valueStream().anyMatch(CluePatterns::areIn);
  }

  /** Puts this question's clues into a pattern; null if one of them is missing. */
  static @Nullable JsonNode fill(JsonNode pattern, Question question) {
    return mapLeaves(pattern, leaf -> fillLeaf(leaf, question));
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
    return leaf.isTextual() ? TextNode.valueOf(toPatternText(leaf.textValue(), clues)) : leaf;
  }

  private static String toPatternText(String text, List<Clue> clues) {
    for (int i = 0; i < clues.size(); i++) {
      String word = clues.get(i).value().textValue();
      int at = word == null ? -1 : indexOfWord(text, word, 0);
      if (at >= 0) {
        List<Clue> rest = clues.subList(i + 1, clues.size());
        var pattern = new StringBuilder();
        int done = 0;
        for (; at >= 0; at = indexOfWord(text, word, done)) {
          pattern.append(toPatternText(text.substring(done, at), rest));
          pattern.append(MARK).append(clues.get(i).name()).append(MARK);
          done = at + word.length();
        }
        return pattern.append(toPatternText(text.substring(done), rest)).toString();
      }
    }
    return text;
  }

  private static int indexOfWord(String text, String word, int from) {
    int at = word.length() < MIN_CHARS ? -1 : text.indexOf(word, from);
    while (at >= 0 && (isInWord(text, at - 1) || isInWord(text, at + word.length()))) {
      at = text.indexOf(word, at + 1);
    }
    return at;
  }

  private static boolean isInWord(String text, int at) {
    return at >= 0 && at < text.length() && Character.isLetterOrDigit(text.charAt(at));
  }

  private static @Nullable JsonNode fillLeaf(JsonNode leaf, Question question) {
    if (!leaf.isTextual() || !leaf.textValue().contains(MARK)) {
      return leaf;
    }
    // Texts and clues' names take turns.
    String[] parts = leaf.textValue().split(MARK, -1);
    for (int i = 1; i < parts.length; i += 2) {
      Clue clue = question.clue(parts[i]);
      if (clue == null) {
        return null;
      }
      if (parts.length == 3 && parts[0].isEmpty() && parts[2].isEmpty()) {
        return clue.value();
      }
      parts[i] = clue.value().asText();
    }
    return TextNode.valueOf(String.join("", parts));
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
