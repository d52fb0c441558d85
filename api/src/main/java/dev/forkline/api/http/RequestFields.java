package dev.forkline.api.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import dev.forkline.runbook.Durations;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.HalfPairs;
import io.vertx.core.MultiMap;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the fields of a JSON object, or of a query, and refuses a wrong one by its name. */
public final class RequestFields {
  private static final int MAX_SHOWN_CHARS = 80;

  private final JsonNode object;
  private final String prefix;
  private final boolean query;

  private RequestFields(JsonNode object, String prefix, boolean query) {
    this.object = object;
    this.prefix = prefix;
    this.query = query;
  }

  static RequestFields ofBody(ObjectNode body) {
    return new RequestFields(body, "", false);
  }

  /** An object inside a body that is read in parts. {@code name} says where, for messages. */
  public static RequestFields of(String name, JsonNode object) {
    return new RequestFields(JsonNodeFactory.instance.objectNode(), "", false).inner(name, object);
  }

  static RequestFields ofQuery(MultiMap parameters) {
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    parameters.forEach(parameter -> object.put(parameter.getKey(), parameter.getValue()));
    return new RequestFields(object, "", true);
  }

  /** Refuses any other field: a mistyped {@code dry_run} must not start a real run. */
  public RequestFields only(String... names) {
    List<String> known = List.of(names);
    for (var field : object.properties()) {
      if (!known.contains(field.getKey())) {
        throw wrong(
            field.getKey(),
            query
                ? "is not a parameter of this request's query. Its parameters are " + known
                : "is not a field of this request. Its fields are " + known);
      }
    }
    return this;
  }

  /** A field that is null counts as left out. */
  public boolean has(String name) {
    return object.hasNonNull(name);
  }

  public String text(String name) {
    JsonNode value = required(name);
    if (!value.isTextual()) {
      throw wrong(name, "must be a string");
    }
    return value.textValue();
  }

  public String text(String name, Pattern form) {
    String text = text(name);
    if (!form.matcher(text).matches()) {
      throw wrong(name, "must match " + form);
    }
    return text;
  }

  /** A person's remark; empty if there is none. */
  public String comment(String name) {
    String text = has(name) ? text(name) : "";
    if (text.length() > ApiLimits.MAX_COMMENT_CHARS) {
      throw wrong(name, "must have at most " + ApiLimits.MAX_COMMENT_CHARS + " characters");
    }
    if (HalfPairs.occurIn(text)) {
      throw wrong(name, "must not hold half a surrogate pair");
    }
    return text;
  }

  public boolean flag(String name, boolean fallback) {
    if (!has(name)) {
      return fallback;
    }
    JsonNode value = required(name);
    if (!value.isBoolean() && !(query && value.asText().matches("true|false"))) {
      throw wrong(name, "must be true or false");
    }
    return value.asBoolean();
  }

  public int integer(String name, int min, int max) {
    JsonNode value = required(name);
    boolean whole = value.isInt() || (query && value.asText().matches("[0-9]{1,18}"));
    if (!whole || value.asLong() < min || value.asLong() > max) {
      throw wrong(name, "must be a whole number from " + min + " to " + max);
    }
    return (int) value.asLong();
  }

  public double number(String name, int min, int max) {
    JsonNode value = required(name);
    if (!value.isNumber() || value.asDouble() < min || value.asDouble() > max) {
      throw wrong(name, "must be a number from " + min + " to " + max);
    }
    return value.asDouble();
  }

  public int pageSize() {
    return has("limit")
        ? integer("limit", 1, ApiLimits.MAX_PAGE_ITEMS)
        : ApiLimits.DEFAULT_PAGE_ITEMS;
  }

  public <E extends Enum<E>> E choice(String name, E otherwise) {
    return has(name) ? choice(name, otherwise.getDeclaringClass()) : otherwise;
  }

  public <E extends Enum<E>> E choice(String name, Class<E> type) {
    String text = text(name);
    for (E constant : type.getEnumConstants()) {
      if (ApiJson.word(constant).equals(text)) {
        return constant;
      }
    }
    throw wrong(
        name, "must be one of " + Stream.of(type.getEnumConstants()).map(ApiJson::word).toList());
  }

  public long durationMillis(String name) {
    try {
      return Durations.parseMillis(text(name));
    } catch (IllegalArgumentException e) {
      throw ProblemException.invalid(name + ": " + e.getMessage());
    }
  }

  public long epochMillis(String name) {
    try {
      return OffsetDateTime.parse(text(name)).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw wrong(name, "must be a time such as 2027-01-31T09:00:00Z");
    }
  }

  /** Any value, null included, as compact text. */
  public Json json(String name, Json fallback, int maxBytes) {
    return switch (object.get(name)) {
      case null -> fallback;
      case POJONode measured -> (Json) measured.getPojo();
      case JsonNode tree -> new BodyTree.Value(name, maxBytes, false).of(tree);
    };
  }

  /** An object whose values are strings; empty if it is left out. */
  public Map<String, String> texts(String name) {
    var texts = new TreeMap<String, String>();
    if (has(name)) {
      RequestFields inner = inner(name, required(name));
      inner.object.fieldNames().forEachRemaining(key -> texts.put(key, inner.text(key)));
    }
    return texts;
  }

  /** A list of strings of this form. */
  public List<String> names(String name, Pattern form, int maxItems) {
    JsonNode list = required(name);
    if (!list.isArray()
        || list.size() > maxItems
        || !list.valueStream()
            .allMatch(it -> it.isTextual() && form.matcher(it.asText()).matches())) {
      throw wrong(name, "must be a list of at most " + maxItems + " names that match " + form);
    }
    return list.valueStream().map(JsonNode::asText).toList();
  }

  public RequestFields object(String name) {
    return inner(name, required(name));
  }

  public List<RequestFields> objects(String name, int maxItems) {
    JsonNode list = required(name);
    if (!list.isArray() || list.size() > maxItems) {
      throw wrong(name, "must be a list of at most " + maxItems + " objects");
    }
    return IntStream.range(0, list.size())
        .mapToObj(i -> inner(name + "[" + i + "]", list.get(i)))
        .toList();
  }

  public ProblemException wrong(String name, String what) {
    String shown = prefix + name;
    shown = shown.length() > MAX_SHOWN_CHARS ? shown.substring(0, MAX_SHOWN_CHARS) + "..." : shown;
    return ProblemException.invalid("\"" + shown + "\" " + what + ".");
  }

  private RequestFields inner(String name, JsonNode value) {
    if (!value.isObject()) {
      throw wrong(name, "must be an object");
    }
    return new RequestFields(value, prefix + name + ".", false);
  }

  private JsonNode required(String name) {
    if (!has(name)) {
      throw wrong(name, "is required");
    }
    return object.get(name);
  }
}
