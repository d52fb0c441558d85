package dev.forkline.runbook.tool;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Suppliers;
import dev.forkline.runbook.expression.Access;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import java.util.function.Supplier;

/**
 * Keeps a write from losing a parameter or a header that its tool does not call optional. Without
 * its filter, "delete these" is "delete all".
 *
 * <p>A null is the author's own if it is written in the tool, or is read with {@code ?}. To tell,
 * the field is rendered again with text in the place of every other null: the author's remain.
 */
final class Omissions {
  private static final JsonNode FILLER = TextNode.valueOf("?");

  private Omissions() {}

  /**
   * @param parameters what the template gives on these bindings
   * @throws IllegalArgumentException if one of them would be lost
   */
  static void checkParameters(
      String field, Template template, JsonNode parameters, Bindings bindings) {
    var filled = new Filled(bindings);
    Supplier<JsonNode> allMeant = Suppliers.memoize(() -> template.render(filled));
    for (var parameter : parameters.properties()) {
      String name = parameter.getKey();
      JsonNode value = parameter.getValue();
      if (value.isArray() && nullsIn(value) == value.size()) {
        throw new IllegalArgumentException(
            "a list in \"" + field + "\" is empty, and would be left out. Skip the step then");
      }
      if (nullsIn(value) > 0) {
        JsonNode meant =
            template instanceof Template.Members(var members)
                ? requireNonNull(members.get(name)).render(filled)
                : allMeant.get().path(name);
        if (nullsIn(value) > nullsIn(meant)) {
          throw lost("\"" + name + "\" in \"" + field + "\"");
        }
      }
    }
  }

  /** The same for a header whose template gives null. */
  static void checkNullHeader(String name, Template template, Bindings bindings) {
    if (!template.render(new Filled(bindings)).isNull()) {
      throw lost("the header " + name);
    }
  }

  private static IllegalArgumentException lost(String what) {
    return new IllegalArgumentException(
        what
            + " has a null, which would be left out. If the write may leave without it, let the"
            + " tool read it as args.?NAME");
  }

  private static long nullsIn(JsonNode value) {
    if (value.isArray()) {
      return value.valueStream().filter(JsonNode::isNull).count();
    }
    return value.isNull() ? 1 : 0;
  }

  /** The same values, but for the nulls that the tool has not allowed for. */
  private record Filled(Bindings real) implements Bindings {
    @Override
    public JsonNode get(Variable variable) {
      return real.get(variable);
    }

    @Override
    public Dialect dialect() {
      return real.dialect();
    }

    @Override
    public JsonNode follow(Access access) {
      JsonNode value = real.follow(access);
      boolean optional = access.hops().stream().anyMatch(Access.Hop::optional);
      return access.purpose() != Access.Purpose.VALUE || (optional && value.isNull())
          ? value
          : filled(value);
    }

    private static JsonNode filled(JsonNode value) {
      JsonNodeFactory make = JsonNodeFactory.instance;
      if (value.isObject()) {
        ObjectNode copy = make.objectNode();
        value.forEachEntry((key, member) -> copy.set(key, filled(member)));
        return copy;
      }
      if (value.isArray()) {
        return make.arrayNode().addAll(value.valueStream().map(Filled::filled).toList());
      }
      return value.isNull() ? FILLER : value;
    }
  }
}
