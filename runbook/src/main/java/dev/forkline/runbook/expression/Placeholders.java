package dev.forkline.runbook.expression;

import java.util.ArrayList;
import java.util.List;

/**
 * A text split at its <code>${{ }}</code> placeholders.
 *
 * @param pieces the text before each placeholder, and then the text after the last
 * @param sources what stands in each
 */
public record Placeholders(List<String> pieces, List<String> sources) {
  public static final String OPEN = "${{";
  private static final String CLOSE = "}}";

  /** Throws an {@link ExpressionException} if a placeholder is never closed. */
  public static Placeholders in(String text) {
    var pieces = new ArrayList<String>();
    var sources = new ArrayList<String>();
    int from = 0;
    for (int open = text.indexOf(OPEN); open >= 0; open = text.indexOf(OPEN, from)) {
      int close = close(text, open + OPEN.length());
      pieces.add(text.substring(from, open));
      sources.add(text.substring(open + OPEN.length(), close));
      from = close + CLOSE.length();
    }
    pieces.add(text.substring(from));
    return new Placeholders(pieces, sources);
  }

  /** What stands in each placeholder of a text, or nothing if one is never closed. */
  public static List<String> sourcesIn(String text) {
    try {
      return in(text).sources();
    } catch (ExpressionException unclosed) {
      return List.of();
    }
  }

  /** Whether a text that is used as it stands has a placeholder that was meant to be filled. */
  public static boolean readVariableIn(String text) {
    return sourcesIn(text).stream().anyMatch(source -> Vocabulary.of(source).hasVariable());
  }

  /** Whether the text is one placeholder and nothing else. */
  public boolean isOneValue() {
    return sources.size() == 1 && pieces.stream().allMatch(String::isEmpty);
  }

  /** Braces inside a CEL string or map do not close the placeholder. */
  private static int close(String text, int from) {
    int depth = 0;
    for (int i = from; i < text.length(); i++) {
      char c = text.charAt(i);
      if (Lexemes.isQuote(c)) {
        i = Lexemes.endOfString(text, i);
      } else if (c == '{') {
        depth++;
      } else if (c == '}' && depth > 0) {
        depth--;
      } else if (text.startsWith(CLOSE, i)) {
        return i;
      }
    }
    throw new ExpressionException(
        "a ${{ has no closing }}, or a quote or brace inside it is left open");
  }
}
