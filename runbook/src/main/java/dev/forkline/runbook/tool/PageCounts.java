package dev.forkline.runbook.tool;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Template;
import java.math.BigInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells a count of pages from a cursor, by what {@code next} does when it is asked again. */
final class PageCounts {
  private static final Pattern WHOLE_NUMBER = Pattern.compile("\\d+(\\.0)?");
  private static final Pattern DIGITS = Pattern.compile("(?<![\\d.])\\d{1,100}(?!\\d)");

  private PageCounts() {}

  /**
   * Whether only numbers have changed, one moves on again, and no page has brought a cursor.
   *
   * @param first the step's own arguments
   * @param before those of the last page
   * @param now those of this page
   * @param again what {@code next} gives on these, and the last reply
   * @param otherwise what it gives on the last page's, and that reply {@link #shifted}
   */
  static boolean isCount(
      Template next,
      JsonNode first,
      JsonNode before,
      JsonNode now,
      JsonNode again,
      Supplier<JsonNode> otherwise) {
    return differInNumbersOnly(before, now)
        && again
            .propertyStream()
            .anyMatch(it -> !Json.sameValue(it.getValue(), now.path(it.getKey())))
        && !hasCursor(
            written(next) + " " + first, first, now, again, Suppliers.memoize(otherwise::get));
  }

  /**
   * This page's arguments, with each count as it was before. All else stays, since a number that
   * has just been added may be the id of a search.
   */
  static JsonNode turnedBack(JsonNode before, JsonNode now, JsonNode again) {
    if (!now.isObject()) {
      return again.isMissingNode() || Json.sameValue(again, now) ? now : before;
    }
    ObjectNode earlier = JsonNodeFactory.instance.objectNode();
    now.forEachEntry(
        (key, part) -> {
          JsonNode was = turnedBack(before.path(key), part, again.path(key));
          if (!was.isMissingNode()) {
            earlier.set(key, was);
          }
        });
    return earlier.isEmpty() && !now.isEmpty() ? before : earlier;
  }

  private static String written(Template template) {
    return switch (template) {
      case Template.Literal(var value) -> value.toString();
      case Template.Members(var members) ->
          members.values().stream().map(PageCounts::written).collect(joining(" "));
      default -> template.expressions().stream().map(Expression::source).collect(joining(" "));
    };
  }

  private static boolean differInNumbersOnly(JsonNode before, JsonNode after) {
    return after.isObject()
        ? after
            .propertyStream()
            .allMatch(it -> differInNumbersOnly(before.path(it.getKey()), it.getValue()))
        : after.equals(before) || isWhole(after);
  }

  /**
   * A default stays where it is too. But it is among the values that are {@code known} without a
   * reply, and does not follow the reply's. A cursor may be the same on every page, as the id of a
   * snapshot is, and need not be given again.
   */
  private static boolean hasCursor(
      String known, JsonNode first, JsonNode now, JsonNode again, Supplier<JsonNode> otherwise) {
    if (now.isContainerNode()) {
      return partsOf(now)
          .anyMatch(
              part ->
                  hasCursor(
                      known,
                      part.apply(first),
                      part.apply(now),
                      part.apply(again),
                      () -> part.apply(otherwise.get())));
    }
    return !now.equals(first)
        && (again.isMissingNode() || Json.sameValue(again, now))
        && (!isAmong(known, now)
            || (isWhole(otherwise.get()) && !Json.sameValue(otherwise.get(), now)));
  }

  private static Stream<UnaryOperator<JsonNode>> partsOf(JsonNode container) {
    return container.isArray()
        ? IntStream.range(0, container.size()).mapToObj(index -> node -> node.path(index))
        : container.propertyStream().map(field -> node -> node.path(field.getKey()));
  }

  private static boolean isAmong(String known, JsonNode value) {
    String text = value.asText();
    if (isWhole(value)) {
      return WHOLE_NUMBER.matcher(known).results().anyMatch(it -> it.group().equals(text));
    }
    return value.isBoolean()
        || value.isNull()
        || known.contains(value.toString())
        || known.contains("'" + text + "'");
  }

  /** A copy in which each whole number is one more, also inside a text. */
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
    if (!value.isTextual() && !isWhole(value)) {
      return value;
    }
    String next = DIGITS.matcher(value.asText()).replaceAll(PageCounts::oneMore);
    return value.isTextual() ? make.textNode(next) : Json.parse(next).tree();
  }

  private static String oneMore(MatchResult digits) {
    return new BigInteger(digits.group()).add(BigInteger.ONE).toString();
  }

  private static boolean isWhole(JsonNode value) {
    return WHOLE_NUMBER.matcher(value.asText()).matches();
  }
}
