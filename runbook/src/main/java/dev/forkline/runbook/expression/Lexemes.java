package dev.forkline.runbook.expression;

import java.util.ArrayList;
import java.util.List;

/** The strings and the comments of a CEL source, as they are written. Its parser keeps neither. */
public record Lexemes(List<Literal> strings, List<String> comments) {
  /** {@code written} has its quotes, and its escapes unless it is {@code raw}. */
  public record Literal(String written, boolean raw) {
    /** Whether CEL reads a backslash and this character in it as an escape. */
    public boolean escapes(char letter) {
      return !raw && written.replace("\\\\", "").contains("\\" + letter);
    }
  }

  public static Lexemes of(String source) {
    var found = new Lexemes(new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < source.length(); i++) {
      if (isQuote(source.charAt(i))) {
        int end = Math.min(endOfString(source, i), source.length() - 1);
        found.strings.add(new Literal(source.substring(i, end + 1), isRaw(source, i)));
        i = end;
      } else if (source.startsWith("//", i)) {
        int end = source.indexOf('\n', i);
        end = end < 0 ? source.length() : end;
        found.comments.add(source.substring(i, end));
        i = end;
      }
    }
    return found;
  }

  static boolean isQuote(char character) {
    return character == '"' || character == '\'';
  }

  private static boolean isRaw(String text, int open) {
    return open > 0 && Character.toLowerCase(text.charAt(open - 1)) == 'r';
  }

  /** The index of the last character of the string that opens at {@code open}. */
  static int endOfString(String text, int open) {
    String single = text.substring(open, open + 1);
    String quote = text.startsWith(single.repeat(3), open) ? single.repeat(3) : single;
    boolean raw = isRaw(text, open);
    int i = open + quote.length();
    while (i < text.length() && !text.startsWith(quote, i)) {
      i += !raw && text.charAt(i) == '\\' ? 2 : 1;
    }
    return i + quote.length() - 1;
  }
}
