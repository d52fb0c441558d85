package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.json.JsonText;
import dev.forkline.runbook.json.Masks;
import dev.forkline.runbook.json.Usage;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A JSON value with expressions in it. */
public sealed interface Template {
  /**
   * The value, which may share nodes with the template and the bindings, and must not be changed.
   *
   * @throws ExpressionException naming the expression and the cause
   */
  JsonNode render(Bindings bindings);

  /** The same. A list or an object shows each value in it as soon as that is made. */
  default JsonNode render(Bindings bindings, Consumer<JsonNode> made) {
    JsonNode value = render(bindings);
    made.accept(value);
    return value;
  }

  /** Every expression in it, in order. */
  default List<Expression> expressions() {
    return switch (this) {
      case Literal _ -> List.of();
      case Value(var expression) -> List.of(expression);
      case Text text -> text.expressions();
      case Members(var members) -> new Items(List.copyOf(members.values())).expressions();
      case Items(var items) -> items.stream().flatMap(item -> item.expressions().stream()).toList();
    };
  }

  /** Null unless it is one path, and nothing else. */
  default @Nullable AccessPath path() {
    return this instanceof Value(var only) && only.isPath() ? only.accesses().getFirst() : null;
  }

  default Stream<AccessPath> accesses() {
    return expressions().stream().flatMap(each -> each.accesses().stream());
  }

  /** What it reads of a variable, which has no parts if it reads nothing. */
  default Usage usage(Variable variable) {
    return accesses()
        .filter(access -> access.variable() == variable)
        .map(AccessPath::usage)
        .reduce(Usage.kind(), Usage::and);
  }

  record Literal(JsonNode value) implements Template {
    @Override
    public JsonNode render(Bindings bindings) {
      return value;
    }
  }

  /** One expression, whose value keeps its JSON type. */
  record Value(Expression expression) implements Template {
    @Override
    public JsonNode render(Bindings bindings) {
      return expression.evaluate(bindings);
    }
  }

  /**
   * Values put into a text. There is a piece of text before each expression, and one at the end.
   */
  record Text(List<String> pieces, List<Expression> expressions) implements Template {
    @Override
    public JsonNode render(Bindings bindings) {
      var text = new StringBuilder(pieces.getFirst());
      for (int i = 0; i < expressions.size(); i++) {
        Expression expression = expressions.get(i);
        JsonNode value = expression.evaluateForText(bindings);
        if (bindings instanceof KeyBindings && KeyBindings.holdsNull(value)) {
          throw expression.failure(KeyBindings.WHY);
        }
        text.append(plain(expression, value)).append(pieces.get(i + 1));
        if (text.length() > Limits.MAX_ARGS_BYTES) {
          throw expression.failure("the text grows past " + Limits.MAX_ARGS_BYTES + " characters");
        }
      }
      bindings.budget().spendOnText(text.length());
      return TextNode.valueOf(text.toString());
    }

    private static String plain(Expression expression, JsonNode value) {
      if (value.isMissingNode()) {
        throw expression.failure("it has no value to put in the text; give it one with .orValue()");
      }
      if (Masks.find(value) != null) {
        Expression.refuseMasks(expression.toString(), value);
      }
      try {
        return JsonText.plain(value);
      } catch (IllegalArgumentException e) {
        throw expression.failure("its value is " + e.getMessage());
      }
    }
  }

  /** An object. A field whose value is an empty optional is left out. */
  record Members(Map<String, Template> members) implements Template {
    @Override
    public JsonNode render(Bindings bindings) {
      return render(bindings, _ -> {});
    }

    @Override
    public JsonNode render(Bindings bindings, Consumer<JsonNode> made) {
      ObjectNode object = JsonNodeFactory.instance.objectNode();

      members.forEach(
          (key, member) -> {
            JsonNode value = member.render(bindings, made);
            if (!value.isMissingNode()) {
              object.set(key, value);
            }
          });
      return object;
    }
  }

  /** A list. An item whose value is an empty optional is left out. */
  record Items(List<Template> items) implements Template {
    @Override
    public JsonNode render(Bindings bindings) {
      return render(bindings, _ -> {});
    }

    @Override
    public JsonNode render(Bindings bindings, Consumer<JsonNode> made) {
      ArrayNode array = JsonNodeFactory.instance.arrayNode(items.size());
      for (Template item : items) {
        JsonNode value = item.render(bindings, made);
        if (!value.isMissingNode()) {
          array.add(value);
        }
      }
      return array;
    }
  }
}
