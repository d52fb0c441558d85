package dev.forkline.runbook.layout;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.KeyOrder;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.NotGiven;
import dev.forkline.runbook.expression.Placeholders;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The inputs that a runbook declares. If it declares none, any input will do. */
public final class Inputs {
  private static final Map<String, Predicate<JsonNode>> TYPES =
      new TreeMap<>(
          Map.of(
              "string", JsonNode::isTextual,
              "integer", value -> value.isIntegralNumber() && value.canConvertToLong(),
              "number", JsonNode::isNumber,
              "boolean", JsonNode::isBoolean,
              "list", JsonNode::isArray,
              "object", JsonNode::isObject,
              "any", _ -> true));

  /** {@code fallback} is a missing node if the input is required. No choices means any value. */
  private record Input(
      String type, JsonNode fallback, List<JsonNode> choices, @Nullable String flaw) {
    /** What the value should have been, or null if it fits. */
    @Nullable String unmet(JsonNode value, Dialect dialect) {
      if (value.isNull() && fallback.isNull()) {
        return null;
      }
      if (!requireNonNull(TYPES.get(type)).test(value)) {
        return "of type " + type;
      }
      boolean chosen =
          dialect != Dialect.ORIGINAL
              ? choices.stream().anyMatch(choice -> Json.sameValue(choice, value))
              : choices.contains(value);
      return choices.isEmpty() || chosen ? null : "one of " + choices;
    }
  }

  private final SortedMap<String, Input> inputs = new TreeMap<>();

  Inputs(Field field) {
    field.members().forEach((name, input) -> inputs.put(name, read(input)));
  }

  private static Input read(Field input) {
    Field type = input;
    if (input.node().isObject()) {
      input.object(List.of("type", "default", "enum", "description"));
      input.get("description").text();
      type = input.required("type", "Add one of " + String.join(", ", TYPES.keySet()) + ".");
    }
    List<Field> choices = input.get("enum").items();
    String name = Objects.toString(type.oneOf(List.copyOf(TYPES.keySet())), "any");
    var read =
        new Input(
            name,
            written(name, input.get("default").node()),
            choices.stream().map(choice -> written(name, choice.node())).toList(),
            flawOf(input.get("default")));
    Stream.concat(choices.stream(), Stream.of(input.get("default")))
        .forEach(
            value -> {
              // By the original rules, since every release must be able to load it.
              String unmet = read.unmet(written(name, value.node()), Dialect.ORIGINAL);
              value.expect(unmet == null, String.valueOf(unmet), "Change one or the other.");
            });
    return read;
  }

  /** A program may well write the integer 2 as 2.0. */
  private static JsonNode written(String type, JsonNode value) {
    boolean whole = value.canConvertToExactIntegral() && value.canConvertToLong();
    return type.equals("integer") && whole
        ? Json.parse(Long.toString(value.longValue())).tree()
        : value;
  }

  private static @Nullable String flawOf(Field fallback) {
    return holdsPlaceholder(fallback.node())
        ? fallback.flaw(
            "a ${{ }} in a default is not filled in.",
            "Give default: null, and fall back where it is used, with input.?name.orValue(...).")
        : null;
  }

  public static boolean holdsPlaceholder(JsonNode value) {
    return value.isTextual()
        ? Placeholders.readVariableIn(value.textValue())
        : value.valueStream().anyMatch(Inputs::holdsPlaceholder);
  }

  public Set<String> names() {
    return Collections.unmodifiableSet(inputs.keySet());
  }

  public SortedMap<String, DeclaredInput> declared() {
    var declared = new TreeMap<String, DeclaredInput>();
    inputs.forEach(
        (name, input) -> {
          boolean required = input.fallback().isMissingNode() || input.flaw() != null;
          declared.put(name, new DeclaredInput(input.type(), required));
        });
    return declared;
  }

  /** What a value of this input should have been, or null if it fits. */
  public @Nullable String unmetBy(String name, JsonNode value) {
    return requireNonNull(inputs.get(name)).unmet(value, Dialect.REVISED);
  }

  public boolean hasChoices(String name) {
    return !requireNonNull(inputs.get(name)).choices().isEmpty();
  }

  /**
   * One of them, as expressions see it. Throws an {@link ExpressionException} if it does not fit.
   */
  public JsonNode valueOf(String name, JsonNode given) {
    Input input = requireNonNull(inputs.get(name));
    boolean isGiven = given.has(name) && !(given.get(name) instanceof NotGiven);
    JsonNode value = isGiven ? given.get(name) : input.fallback();
    String unmet = value.isMissingNode() ? "given" : input.unmet(value, Dialect.REVISED);
    if (unmet != null) {
      throw new ExpressionException("input " + Wording.quote(name) + " must be " + unmet);
    }
    return value.isNull() && !isGiven ? NotGiven.INSTANCE : value;
  }

  /** A checked input, with a null for each optional one that was not given. */
  public JsonNode withNullsForAbsent(JsonNode input, Dialect dialect) {
    if (input.size() >= inputs.size()) {
      return input;
    }
    ObjectNode all = JsonNodeFactory.instance.objectNode();
    input.forEachEntry(all::set);
    JsonNode absent = dialect != Dialect.ORIGINAL ? NotGiven.INSTANCE : all.nullNode();
    inputs.keySet().forEach(name -> all.putIfAbsent(name, absent));
    return KeyOrder.withSortedNames(all);
  }

  /** A workflow that has {@code begun} is refused nothing that either dialect accepts. */
  public Json apply(Json given, Dialect dialect, boolean begun) {
    if (given.size() > Limits.MAX_INPUT_BYTES) {
      throw new InvalidInputException(
          "the input is larger than the limit of " + Limits.MAX_INPUT_BYTES + " bytes.");
    }
    if (inputs.isEmpty()) {
      return given;
    }
    JsonNode tree = given.equals(Json.NULL) ? JsonNodeFactory.instance.objectNode() : given.view();
    if (!(tree instanceof ObjectNode members)) {
      throw new InvalidInputException(
          "the input must be an object, but is " + Expression.kindOf(tree) + ".");
    }
    ObjectNode object = JsonNodeFactory.instance.objectNode().setAll(members);
    var complaints = new ArrayList<String>();
    inputs.forEach(
        (name, input) -> {
          JsonNode value = object.has(name) ? object.get(name) : input.fallback();
          String unmet = input.unmet(value, dialect);
          if (value.isMissingNode()) {
            complaints.add("input " + Wording.quote(name) + " is required, and has no default.");
          } else if (input.flaw() != null
              && !object.has(name)
              && dialect != Dialect.ORIGINAL
              && !begun) {
            complaints.add("input " + Wording.quote(name) + " is not given, and " + input.flaw());
          } else if (unmet != null) {
            complaints.add(
                "input "
                    + Wording.quote(name)
                    + " must be "
                    + unmet
                    + ", but is "
                    + Wording.show(value)
                    + ".");
          }
          if (!value.isNull()) {
            object.set(name, value);
          }
        });
    // A misspelt name must not quietly leave the default in force.
    object
        .propertyStream()
        .map(Map.Entry::getKey)
        .filter(name -> !inputs.containsKey(name))
        .limit(Limits.MAX_PROBLEMS)
        .forEach(
            name ->
                complaints.add("there is no input " + Wording.quote(name) + ". " + fixFor(name)));
    if (!complaints.isEmpty()) {
      throw new InvalidInputException(String.join(" ", complaints));
    }
    return Json.inOrder(KeyOrder.withSortedNames(object));
  }

  public String fixFor(String unknown) {
    return Wording.fix(unknown, names(), "The inputs are " + String.join(", ", names()) + ".");
  }
}
