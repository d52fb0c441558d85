package dev.forkline.runbook.document;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.json.JsonText;
import dev.forkline.runbook.json.TreeSize;
import java.util.function.Supplier;

/**
 * Evaluates a runbook's fields to the types that they must have. Each failure is an {@link
 * ExpressionException}.
 */
public final class Rendering {
  private Rendering() {}

  public static boolean truth(Expression condition, Bindings bindings) {
    JsonNode value = condition.evaluate(bindings);
    if (!value.isBoolean()) {
      throw condition.failure("it gives " + Expression.kindOf(value) + ", not true or false");
    }
    return value.booleanValue();
  }

  /**
   * Fails as soon as its text is sure to pass the limit, so that it holds little more than that.
   */
  private static JsonNode tree(String field, Template template, Bindings bindings, int maxBytes) {
    long[] bytes = {0};
    return template.render(
        bindings,
        value -> {
          bytes[0] += TreeSize.leastTextBytes(value);
          if (bytes[0] > maxBytes) {
            throw refusal(field, JsonText.tooLarge(maxBytes));
          }
        });
  }

  public static JsonNode argsTree(Template args, Bindings bindings) {
    return tree("args", args, bindings, Limits.MAX_ARGS_BYTES);
  }

  public static JsonNode outputTree(Template output, Bindings bindings) {
    return tree("output", output, bindings, Limits.MAX_OUTPUT_BYTES);
  }

  public static Json args(JsonNode value, Dialect dialect) {
    if (!value.isObject()) {
      throw wrongKind("args", "an object", value);
    }
    Json json = withinLimits("args", () -> KeyOrder.ofValue(value, dialect, Limits.MAX_ARGS_BYTES));
    Expression.refuseMasks("args", value);
    return json;
  }

  public static Json output(Template output, Bindings bindings) {
    JsonNode value = outputTree(output, bindings);
    Json json = withinLimits("output", () -> Json.of(value, Limits.MAX_OUTPUT_BYTES));
    Expression.refuseMasks("output", value);
    return json;
  }

  /** What stands for a tool's reply. */
  public static Json reply(JsonNode value) {
    Json json = withinLimits("output", () -> Json.inOrder(value, Limits.MAX_OUTPUT_BYTES));
    Expression.refuseMasks("output", value);
    return json;
  }

  /** It is only shown beside its reply, so its masked parts may stay. */
  public static Json item(JsonNode value, Dialect dialect) {
    return withinLimits("item", () -> KeyOrder.ofValue(value, dialect, Limits.MAX_FOR_EACH_BYTES));
  }

  private static Json withinLimits(String field, Supplier<Json> writing) {
    try {
      return writing.get();
    } catch (IllegalArgumentException e) {
      throw refusal(field, e);
    }
  }

  private static ExpressionException refusal(String field, IllegalArgumentException why) {
    return new ExpressionException("\"" + field + "\" is " + why.getMessage());
  }

  /** A string, or a number or boolean as text. */
  public static String text(String field, JsonNode value, int maxChars) {
    if (!value.isValueNode() || value.isNull()) {
      throw wrongKind(field, "a string", value);
    }
    Expression.refuseMasks(field, value);
    String text = JsonText.plain(value);
    if (text.isEmpty() || text.length() > maxChars) {
      throw new ExpressionException(
          "\"" + field + "\" must have 1 to " + maxChars + " characters, but has " + text.length());
    }
    return text;
  }

  public static ExpressionException wrongKind(String field, String wanted, JsonNode value) {
    return new ExpressionException(
        "\"" + field + "\" must be " + wanted + ", but is " + Expression.kindOf(value));
  }

  public static Evaluated attempt(Supplier<Json> evaluation) {
    try {
      return Evaluated.of(evaluation.get());
    } catch (ExpressionException e) {
      return Evaluated.failed(e.getMessage());
    }
  }
}
