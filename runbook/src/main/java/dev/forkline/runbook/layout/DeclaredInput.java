package dev.forkline.runbook.layout;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import java.math.BigDecimal;
import java.util.regex.Pattern;

/** One input of a runbook, as a caller that has only text to fill it with sees it. */
public record DeclaredInput(String type, boolean required) {
  /** JSON's numbers, as far as they are short enough to be cheap. */
  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]{0,63})(\\.[0-9]{1,64})?([eE][-+]?[0-9]{1,2})?");

  /** The number or boolean that the text spells exactly, if that is wanted. Otherwise the text. */
  public JsonNode fromText(String text) {
    return switch (type) {
      case "boolean" ->
          text.equals("true") || text.equals("false")
              ? BooleanNode.valueOf(text.equals("true"))
              : TextNode.valueOf(text);
      case "number" ->
          NUMBER.matcher(text).matches() ? Json.parse(text).tree() : TextNode.valueOf(text);
      case "integer" -> NUMBER.matcher(text).matches() ? whole(text) : TextNode.valueOf(text);
      default -> TextNode.valueOf(text);
    };
  }

  /** Prometheus writes a million as 1e+06. */
  private static JsonNode whole(String number) {
    try {
      return LongNode.valueOf(new BigDecimal(number).longValueExact());
    } catch (ArithmeticException notWhole) {
      return TextNode.valueOf(number);
    }
  }
}
