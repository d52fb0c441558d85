package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The phrases that messages about a user's mistakes share. */
public final class Wording {
  private static final int MAX_QUOTED_CHARS = 80;

  private Wording() {}

  /** The text in quotes, on one line, cut short if it is long. */
  public static String quote(String text) {
    return show(TextNode.valueOf(text));
  }

  public static String show(JsonNode value) {
    String text = value.toString();
    return text.length() <= MAX_QUOTED_CHARS ? text : text.substring(0, MAX_QUOTED_CHARS) + "...";
  }

  /** Names the choice that {@code typed} is a slip for, or else gives {@code otherwise}. */
  public static String fix(String typed, Collection<String> choices, String otherwise) {
    return meant(typed, choices).map(near -> "Change it to " + quote(near) + ".").orElse(otherwise);
  }

  /** The choice that {@code typed} is a slip for, if any is near enough. */
  public static Optional<String> meant(String typed, Collection<String> choices) {
    int allowed = Math.max(1, Math.min(3, typed.length() / 3));
    String plain = typed.toLowerCase(Locale.ROOT);
    return choices.stream()
        .filter(choice -> Math.abs(choice.length() - typed.length()) <= allowed)
        .map(choice -> Map.entry(choice, distance(plain, choice.toLowerCase(Locale.ROOT))))
        .filter(near -> near.getValue() <= allowed)
        .min(
            Map.Entry.<String, Integer>comparingByValue()
                .thenComparing(near -> near.getKey().length() != typed.length())
                .thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getKey);
  }

  /** Edits between two words, where swapping neighbours counts as one. */
  private static int distance(String a, String b) {
    int[][] edits = new int[a.length() + 1][b.length() + 1];
    for (int i = 0; i <= a.length(); i++) {
      for (int j = 0; j <= b.length(); j++) {
        if (i == 0 || j == 0) {
          edits[i][j] = i + j;
          continue;
        }
        int replace = edits[i - 1][j - 1] + (a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1);
        edits[i][j] = Math.min(replace, Math.min(edits[i - 1][j], edits[i][j - 1]) + 1);
        if (i > 1
            && j > 1
            && a.charAt(i - 1) == b.charAt(j - 2)
            && a.charAt(i - 2) == b.charAt(j - 1)) {
          edits[i][j] = Math.min(edits[i][j], edits[i - 2][j - 2] + 1);
        }
      }
    }
    return edits[a.length()][b.length()];
  }
}
