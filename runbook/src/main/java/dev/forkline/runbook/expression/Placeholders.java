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

  /** Whether the text is one placeholder and nothing else. */
  public boolean isOneValue() {
    return sources.size() == 1 && pieces.stream().allMatch(String::isEmpty);
  }

  /** Braces inside a CEL string or map do not close the placeholder. */
  private static int close(String text, int from) {
    int depth = 0;
    for (int i = from; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c == '"' || c == '\'') {
        i = endOfString(text, i);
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

  /** The index of the last character of the CEL string that opens at {@code open}. */
  private static int endOfString(String text, int open) {
    String single = text.substring(open, open + 1);
    String quote = text.startsWith(single.repeat(3), open) ? single.repeat(3) : single;
    boolean raw = Character.toLowerCase(text.charAt(open - 1)) == 'r';
    int i = open + quote.length();
    while (i < text.length() && !text.startsWith(quote, i)) {
      i += !raw && text.charAt(i) == '\\' ? 2 : 1;
    }
    return i + quote.length() - 1;
  }
}
