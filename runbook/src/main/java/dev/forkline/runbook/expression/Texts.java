package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collection;
import java.util.Optional;
import java.util.StringJoiner;

/** The functions on text that the library gets wrong. Places are counted in code points. */
final class Texts {
  private Texts() {}

  /** Each item reads as it would in a placeholder. */
  static String join(Collection<?> items, Object glue) {
    var joined = new StringJoiner(text("join", glue));
    for (Object item : items) {
      Budget.CURRENT.get().foresee(joined.add(shown(item)).length());
    }
    Budget.CURRENT.get().handleText(joined.length());
    return joined.toString();
  }

  private static String shown(Object item) {
    return switch (item) {
      case String text -> text;
      case Double number -> Numbers.text(number);
      case Optional<?> maybe ->
          shown(
              maybe.orElseThrow(
                  () ->
                      new ExpressionException(
                          "an item has no value to join; give it one with .orValue()")));
      default -> {
        JsonNode value = Values.toJson(item);
        yield value.isTextual() ? value.textValue() : Conversions.encode(item);
      }
    };
  }

  static long indexOf(Object[] operands) {
    String text = text("indexOf", operands[0]);
    int from = operands.length > 2 ? start(text, operands[2]) : 0;
    return place(text, text.indexOf(text("indexOf", operands[1]), from));
  }

  static long lastIndexOf(Object[] operands) {
    String text = text("lastIndexOf", operands[0]);
    int from = operands.length > 2 ? start(text, operands[2]) : text.length();
    return place(text, text.lastIndexOf(text("lastIndexOf", operands[1]), from));
  }

  private static int start(String text, Object offset) {
    if (offset instanceof Long place && place >= 0 && place <= place(text, text.length())) {
      return text.offsetByCodePoints(0, place.intValue());
    }
    throw new ExpressionException("the text has no place " + offset);
  }

  private static long place(String text, int index) {
    return index < 0 ? -1 : text.codePointCount(0, index);
  }

  private static String text(String function, Object value) {
    if (value instanceof String text) {
      return text;
    }
    throw Functions.misfit(function);
  }
}
