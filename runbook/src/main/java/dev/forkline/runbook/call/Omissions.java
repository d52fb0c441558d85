package dev.forkline.runbook.call;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Suppliers;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Optionality;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import java.util.ArrayList;
import java.util.function.Supplier;

/**
 * Keeps a write from losing a parameter or a header that its tool does not call optional. Without
 * its filter, "delete these" is "delete all".
 *
 * <p>Two things must hold. The expression {@linkplain Optionality says} that it may have no value.
 * And it also has none with text in the place of each null that it reads without a {@code ?}, so
 * that it is the author's null that came out, and not the arguments'.
 *
 * <p>Each refusal is an IllegalArgumentException.
 */
final class Omissions {
  private static final JsonNode FILLER = TextNode.valueOf("?");

  private Omissions() {}

  /** {@code parameters} is what the template gives on these bindings. */
  static void checkParameters(
      String field, Template template, JsonNode parameters, Bindings bindings) {
    if (parameters.valueStream().anyMatch(it -> it.isArray() && absentIn(it) == it.size())) {
      throw new IllegalArgumentException(
          "a list in \"" + field + "\" is empty, and would be left out. Skip the step then");
    }
    if (template instanceof Template.Members(var members)) {
      members.forEach((name, member) -> check(place(name, field), member, bindings));
    } else if (template instanceof Template.Value(var expression) && parameters.isObject()) {
      checkObject(field, expression, parameters, bindings);
    }
  }

  /**
   * For a DELETE's parameters, where servers take an empty filter for none. Elsewhere empty text is
   * a value like any other. By the same two tests, it must be the author's own.
   */
  static void checkBlanks(String field, Template query, JsonNode parameters, Bindings bindings) {
    parameters.forEachEntry(
        (name, value) -> {
          if (blanksIn(value) > 0
              && !(spellsBlank(query, name, bindings)
                  && blanksIn(value) <= blanksIn(meant(query, name, bindings)))) {
            throw new IllegalArgumentException(
                place(name, field)
                    + " is empty, which a DELETE's server may take for no filter. Skip the step"
                    + " then. If that is meant, let the tool say so, as in args.?NAME.orValue('')");
          }
        });
  }

  private static boolean spellsBlank(Template query, String name, Bindings bindings) {
    return switch (query) {
      case Template.Members(var members) ->
          spellsBlank(requireNonNull(members.get(name)), bindings);
      case Template.Value(var expression) -> new Optionality(expression).spellsBlank(name);
      default -> true;
    };
  }

  private static boolean spellsBlank(Template value, Bindings bindings) {
    return switch (value) {
      case Template.Items(var items) ->
          items.stream()
              .allMatch(it -> blanksIn(it.render(bindings)) == 0 || spellsBlank(it, bindings));
      case Template.Value(var expression) -> new Optionality(expression).spellsBlank();
      case Template.Text(_, var expressions) ->
          expressions.stream().allMatch(it -> new Optionality(it).spellsBlank());
      default -> true;
    };
  }

  private static JsonNode meant(Template query, String name, Bindings bindings) {
    var filled = new Filled(bindings, true);
    return query instanceof Template.Members(var members)
        ? requireNonNull(members.get(name)).render(filled)
        : query.render(filled).path(name);
  }

  private static long blanksIn(JsonNode value) {
    if (value.isArray()) {
      return value.valueStream().filter(Omissions::isBlank).count();
    }
    return isBlank(value) ? 1 : 0;
  }

  private static boolean isBlank(JsonNode value) {
    return value.isTextual() && value.textValue().isBlank();
  }

  /** For one parameter or header. */
  static void check(String place, Template template, Bindings bindings) {
    if (template instanceof Template.Items(var items)) {
      items.forEach(item -> check(place, item, bindings));
    } else if (template instanceof Template.Value(var expression)) {
      long absent = absentIn(expression.evaluate(bindings));
      if (absent > 0
          && !(new Optionality(expression).ofValue()
              && absent <= absentIn(expression.evaluate(new Filled(bindings, false))))) {
        throw lost(place);
      }
    }
  }

  private static void checkObject(
      String field, Expression expression, JsonNode parameters, Bindings bindings) {
    var declared = new Optionality(expression);
    if (field.equals("query") && parameters.isEmpty() && !declared.spellsAnObject()) {
      throw new IllegalArgumentException(
          "\"query\" is empty. If the write may leave without one, let the tool say so, as in"
              + " args.?params.orValue({})");
    }
    Supplier<JsonNode> meant =
        Suppliers.memoize(() -> expression.evaluate(new Filled(bindings, false)));
    var names = new ArrayList<>(declared.members());
    parameters.fieldNames().forEachRemaining(names::add);
    for (String name : names) {
      long absent = absentIn(parameters.path(name));
      if (absent > 0 && !(declared.ofMember(name) && absent <= absentIn(meant.get().path(name)))) {
        throw lost(place(name, field));
      }
    }
  }

  private static String place(String name, String field) {
    return "\"" + name + "\" in \"" + field + "\"";
  }

  private static IllegalArgumentException lost(String place) {
    return new IllegalArgumentException(
        place
            + " has a null or no value, and would be left out. If the write may leave without it,"
            + " let the tool say so, as in args.?NAME");
  }

  private static long absentIn(JsonNode value) {
    if (value.isArray()) {
      return value.valueStream().filter(JsonNode::isNull).count();
    }
    return value.isNull() || value.isMissingNode() ? 1 : 0;
  }

  /**
   * The same values, but for the nulls that the tool has not allowed for, and with {@code
   * blanksToo} for empty texts and lists.
   */
  private record Filled(Bindings real, boolean blanksToo) implements Bindings {
    @Override
    public JsonNode get(Variable variable) {
      return real.get(variable);
    }

    @Override
    public Dialect dialect() {
      return real.dialect();
    }

    @Override
    public JsonNode follow(AccessPath access) {
      JsonNode value = real.follow(access);
      boolean optional = access.hops().stream().anyMatch(AccessPath.Hop::optional);
      if (access.purpose() != AccessPath.Purpose.VALUE) {
        return value;
      }
      return optional && value.isNull() ? MissingNode.getInstance() : filled(value);
    }

    private JsonNode filled(JsonNode value) {
      JsonNodeFactory make = JsonNodeFactory.instance;
      if (value.isObject()) {
        ObjectNode copy = make.objectNode();
        value.forEachEntry((key, member) -> copy.set(key, filled(member)));
        return copy;
      }
      if (value.isArray()) {
        return blanksToo && value.isEmpty()
            ? make.arrayNode().add(FILLER)
            : make.arrayNode().addAll(value.valueStream().map(this::filled).toList());
      }
      return value.isNull() || (blanksToo && isBlank(value)) ? FILLER : value;
    }
  }
}
