package dev.forkline.runbook.file;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.JsonText;
import java.util.regex.Pattern;

/**
 * Decides what an unquoted YAML word is.
 *
 * <p>It is a number only if that number is written back the same way. {@code 010} and {@code 1.10}
 * may be meant as numbers or as text, and either reading could be wrong, so they are refused. Words
 * that only YAML 1.1 would change, such as {@code no} and {@code 12:30}, stay text.
 */
final class YamlScalars {
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d{0,998}");
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?(\\.\\d++|\\d++(\\.\\d*+)?)([eE][-+]?\\d++)?");
  private static final Pattern OTHER_NUMBER =
      Pattern.compile("0o[0-7]++|0x\\p{XDigit}++|[-+]?\\.(inf|Inf|INF)|\\.(nan|NaN|NAN)");
  private static final Pattern CURLY_QUOTED = Pattern.compile("(?s)[‘“„](.*[’”“‘]|[^’”“‘]*)");

  /** At either end of a word, or after what was meant for a key or for a list's dash. */
  private static final Pattern FALSE_SPACE =
      Pattern.compile("\\A(\ufeff|(-|[\\w.-]+:)?\u00a0)|\u00a0\\z");

  private YamlScalars() {}

  static JsonNode plain(String word, int line, TreeBuilder to) {
    return switch (word) {
      case "", "~", "null", "Null", "NULL" -> NullNode.getInstance();
      case "true", "True", "TRUE" -> BooleanNode.TRUE;
      case "false", "False", "FALSE" -> BooleanNode.FALSE;
      default ->
          INTEGER.matcher(word).matches()
              ? Json.parse(word).tree()
              : fractionOrText(word, line, to);
    };
  }

  private static JsonNode fractionOrText(String word, int line, TreeBuilder to) {
    if (DECIMAL.matcher(word).matches() && Double.isFinite(Double.parseDouble(word))) {
      JsonNode fraction = DoubleNode.valueOf(Double.parseDouble(word));
      String canonical = JsonText.plain(fraction);
      // A tool's rate can only be a number, so 0.50 is not ambiguous there.
      if (!canonical.equals(word) && !to.pointer().toString().equals("/max_rate")) {
        String number = word.contains(".") ? canonical : canonical.replaceFirst("\\.0$", "");
        to.slip(
            line,
            "YAML would change " + word + " to " + number + ".",
            "Write \"" + word + "\" for the text, or " + number + " for the number.");
      }
      return fraction;
    }
    if (DECIMAL.matcher(word).matches() || OTHER_NUMBER.matcher(word).matches()) {
      to.slip(
          line,
          "YAML would change " + word + " to a number.",
          "Write \"" + word + "\" for the text, or the number in decimal digits.");
    }
    checkTyping(word, line, to);
    return TextNode.valueOf(word);
  }

  /** Catches what word processors and web pages put in place of quotes and indentation. */
  static void checkTyping(String word, int line, TreeBuilder to) {
    if (CURLY_QUOTED.matcher(word).matches()) {
      to.slip(
          line,
          "curly quotes do not quote in YAML, and would become part of the value.",
          "Change them to straight ones.");
    } else if (FALSE_SPACE.matcher(word).find()) {
      to.slip(
          line,
          "there is a non-breaking or invisible space here, which YAML reads as text.",
          "Change it to a plain space.");
    }
  }
}
