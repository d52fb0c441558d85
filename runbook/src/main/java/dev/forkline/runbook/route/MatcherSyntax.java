package dev.forkline.runbook.route;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.Wording;
import dev.forkline.runbook.expression.ExpressionException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads one item of {@code matchers}, as Alertmanager does by default. That has two grammars: the
 * classic one, and one for any name in UTF-8. Where both read a text, the classic one wins.
 */
final class MatcherSyntax {
  record Written(String name, String operator, String value) {}

  private static final String OPERATOR = "(=~|=|!=|!~)";
  private static final String BLANK = "[\\t\\n\\f\\r ]";
  private static final Pattern CLASSIC =
      Pattern.compile(
          "(?s)%1$s*+([a-zA-Z_:][\\w:]*+)%1$s*+%2$s%1$s*+(.*?)%1$s*+".formatted(BLANK, OPERATOR));

  /** Up to a comma that is outside quotes, or the end. */
  private static final Pattern CLASSIC_ITEM =
      Pattern.compile("(?s)((?:\\\\[\\\\\"]|\"(?:\\\\.|[^\"])*+\"?|[^,])*+)(,|\\z)");

  private static final Pattern CLASSIC_VALUE =
      Pattern.compile("(?s)\"((?:\\\\.|[^\"])*+)\"|((?:\\\\.|[^\"])*+)");
  private static final Pattern CLASSIC_ESCAPE = Pattern.compile("\\\\([n\"\\\\])");

  private static final String WORD = "(\"(?:\\\\.|[^\"\\n])*+\"|[^\\s{}!=~,\\\\\"'`]++)";
  private static final Pattern UTF8_ITEM =
      Pattern.compile(
          "(?Us)\\s*+%1$s\\s*+%2$s\\s*+%1$s\\s*+(?:,\\s*+|\\z)".formatted(WORD, OPERATOR));
  private static final Pattern UTF8_LIST = Pattern.compile("(?Us)\\s*+(?:\\{\\s*+(.*)}\\s*+|(.*))");

  /** A piece of a string in Go: bytes by number, a character by number or by letter, or text. */
  private static final Pattern GO_PIECE =
      Pattern.compile(
          "\\\\(?:x(\\p{XDigit}{2})|([0-3][0-7]{2})|(u\\p{XDigit}{4}|U00\\p{XDigit}{6})|([abfnrtv\"\\\\]))|[^\\\\]++");

  private MatcherSyntax() {}

  /**
   * What {@code reader} makes of the first reading that it does not refuse. Throws an {@link
   * IllegalArgumentException} or an {@link ExpressionException} that says what is wrong.
   */
  static <T> T read(String text, Function<List<Written>, T> reader) {
    try {
      return reader.apply(classic(text));
    } catch (IllegalArgumentException | ExpressionException notClassic) {
      try {
        return reader.apply(utf8(text));
      } catch (IllegalArgumentException | CharacterCodingException _) {
        throw notClassic;
      }
    }
  }

  private static List<Written> classic(String text) {
    var all = new ArrayList<Written>();
    Matcher item = CLASSIC_ITEM.matcher(text.replaceAll("\\A\\{|}\\z", ""));
    while (item.find() && !item.group(2).isEmpty()) {
      all.add(classicOne(item.group(1)));
    }
    String last = item.group(1).replaceAll("(?U)\\A\\s++|\\s++\\z", "");
    if (!last.isEmpty()) {
      all.add(classicOne(last));
    }
    return all;
  }

  private static Written classicOne(String text) {
    Matcher parts = CLASSIC.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          Wording.quote(text.strip()) + " is not a label's name, an operator and a value");
    }
    Matcher value = CLASSIC_VALUE.matcher(parts.group(3));
    if (!value.matches()) {
      throw new IllegalArgumentException("a double quote is unpaired, or inside its value");
    }
    return new Written(
        parts.group(1),
        parts.group(2),
        CLASSIC_ESCAPE
            .matcher(value.group(value.group(1) != null ? 1 : 2))
            .replaceAll(it -> it.group(1).equals("n") ? "\n" : "$1"));
  }

  private static List<Written> utf8(String text) throws CharacterCodingException {
    Matcher list = UTF8_LIST.matcher(text);
    require(list.matches());
    String items = list.group(list.group(1) != null ? 1 : 2);
    var all = new ArrayList<Written>();
    Matcher item = UTF8_ITEM.matcher(items);
    for (int at = 0; at < items.length(); at = item.end()) {
      require(item.region(at, items.length()).lookingAt());
      all.add(new Written(unquoted(item.group(1)), item.group(2), unquoted(item.group(3))));
    }
    return all;
  }

  private static String unquoted(String word) throws CharacterCodingException {
    if (!word.startsWith("\"")) {
      return word;
    }
    var bytes = new ByteArrayOutputStream();
    Matcher piece = GO_PIECE.matcher(word);
    for (int at = 1; at < word.length() - 1; at = piece.end()) {
      require(piece.region(at, word.length() - 1).lookingAt());
      if (piece.group(1) != null) {
        bytes.write(Integer.parseInt(piece.group(1), 16));
      } else if (piece.group(2) != null) {
        bytes.write(Integer.parseInt(piece.group(2), 8));
      } else if (piece.group(3) != null) {
        int code = Integer.parseInt(piece.group(3).substring(1), 16);
        require(Character.getType(code) != Character.SURROGATE);
        bytes.writeBytes(Character.toString(code).getBytes(UTF_8));
      } else if (piece.group(4) != null) {
        bytes.write("\7\b\f\n\r\t\13\"\\".charAt("abfnrtv\"\\".indexOf(piece.group(4))));
      } else {
        bytes.writeBytes(piece.group().getBytes(UTF_8));
      }
    }
    return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.toByteArray())).toString();
  }

  private static void require(boolean fits) {
    if (!fits) {
      throw new IllegalArgumentException();
    }
  }
}
