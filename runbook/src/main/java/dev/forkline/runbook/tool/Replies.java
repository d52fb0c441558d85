package dev.forkline.runbook.tool;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Endpoint.OnReply;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import org.jspecify.annotations.Nullable;

/** Reads a tool's reply. */
public final class Replies {
  private Replies() {}

  /**
   * The step's output from a successful reply: its body, or what the tool's {@code output} picks.
   */
  public static Evaluated output(Tool tool, int status, byte[] body) {
    if (body.length > Limits.MAX_OUTPUT_BYTES) {
      return Evaluated.failed(
          "the reply is larger than the limit of " + Limits.MAX_OUTPUT_BYTES + " bytes");
    }
    OnReply output = tool.endpoint().output();
    try {
      return Evaluated.of(
          output == null
              ? json(body)
              : Json.of(evaluate(output, status, body), Limits.MAX_OUTPUT_BYTES));
    } catch (ExpressionException e) {
      return Evaluated.failed("the tool's output: " + e.getMessage());
    } catch (IllegalArgumentException e) {
      // The parser's own message quotes the reply, which may echo a secret.
      return Evaluated.failed(
          output == null
              ? "the reply is not JSON, or is nested too deeply"
              : "the tool's output is " + e.getMessage());
    }
  }

  /** What the tool's {@code outcome} makes of a reply, or null if the status alone decides. */
  public static @Nullable Outcome outcome(Tool tool, int status, byte[] body) {
    OnReply outcome = tool.endpoint().outcome();
    if (outcome == null || tool.notApplied(status)) {
      return null;
    }
    try {
      JsonNode verdict = evaluate(outcome, status, body);
      return switch (verdict.asText()) {
        case "applied" -> Outcome.APPLIED;
        case "not_applied" -> Outcome.NOT_APPLIED;
        case "failed" -> Outcome.FAILED;
        default -> verdict.isNull() ? null : Outcome.UNKNOWN;
      };
    } catch (ExpressionException e) {
      // An error page from a proxy still has its status. A 2xx that we cannot read proves nothing.
      return status / 100 == 2 ? Outcome.UNKNOWN : null;
    }
  }

  private static JsonNode evaluate(OnReply expression, int status, byte[] body) {
    JsonNode value = body(expression.body(), body);
    return expression
        .value()
        .render(variable -> variable == Variable.STATUS ? IntNode.valueOf(status) : value);
  }

  /** A body that is not JSON reads as a string. */
  private static JsonNode body(@Nullable Usage usage, byte[] body) {
    try {
      return usage == null ? NullNode.getInstance() : usage.read(json(body).bytes());
    } catch (IllegalArgumentException e) {
      return TextNode.valueOf(new String(body, UTF_8));
    }
  }

  private static Json json(byte[] body) {
    return body.length == 0 ? Json.NULL : Json.parse(body);
  }
}
