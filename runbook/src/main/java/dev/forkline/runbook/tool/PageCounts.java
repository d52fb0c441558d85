package dev.forkline.runbook.tool;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import dev.forkline.runbook.Json;
import java.math.BigDecimal;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Tells a count of pages from a cursor, by what {@code next} does when it is asked again. */
final class PageCounts {
  private static final Pattern WHOLE_NUMBER = Pattern.compile("\\d+(\\.0)?");
  private static final int MAX_SHIFTED_CHARS = 100;

  private PageCounts() {}

  /**
   * Whether only numbers have changed, one moves on again, and none is a cursor.
   *
   * @param before the arguments of the last page
   * @param now those of this page
   * @param again what {@code next} gives on these, and the last reply
   * @param otherwise the same, on that reply {@link #shifted}
   */
  static boolean isCount(
      JsonNode before, JsonNode now, JsonNode again, Supplier<JsonNode> otherwise) {
    return differInNumbersOnly(before, now)
        && again
            .propertyStream()
            .anyMatch(it -> !Json.sameValue(it.getValue(), now.path(it.getKey())))
        && !hasCursor(before, now, again, Suppliers.memoize(otherwise::get));
  }

  private static boolean differInNumbersOnly(JsonNode before, JsonNode after) {
    return after.isObject()
        ? after
            .propertyStream()
            .allMatch(it -> differInNumbersOnly(before.path(it.getKey()), it.getValue()))
        : after.equals(before) || isWhole(after);
  }

  /** A default stays where it is too, but only a cursor follows the reply's numbers. */
  private static boolean hasCursor(
      JsonNode before, JsonNode now, JsonNode again, Supplier<JsonNode> otherwise) {
    if (now.isObject()) {
      return now.propertyStream()
          .map(part -> part.getKey())
          .anyMatch(
              key ->
                  hasCursor(
                      before.path(key),
                      now.path(key),
                      again.path(key),
                      () -> otherwise.get().path(key)));
    }
    return !now.equals(before)
        && Json.sameValue(again, now)
        && isWhole(otherwise.get())
        && !Json.sameValue(otherwise.get(), now);
  }

  /** A copy in which each whole number is one more. */
  static JsonNode shifted(JsonNode value) {
    JsonNodeFactory make = JsonNodeFactory.instance;
    if (value.isObject()) {
      ObjectNode copy = make.objectNode();
      value.forEachEntry((key, member) -> copy.set(key, shifted(member)));
      return copy;
    }
    if (value.isArray()) {
      return make.arrayNode().addAll(value.valueStream().map(PageCounts::shifted).toList());
    }
    if (value.asText().length() > MAX_SHIFTED_CHARS || !isWhole(value)) {
      return value;
    }
    String next = new BigDecimal(value.asText()).add(BigDecimal.ONE).toPlainString();
    return value.isTextual() ? make.textNode(next) : Json.parse(next).tree();
  }

  private static boolean isWhole(JsonNode value) {
    return WHOLE_NUMBER.matcher(value.asText()).matches();
  }
}
