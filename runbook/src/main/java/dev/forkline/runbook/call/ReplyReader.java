package dev.forkline.runbook.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.math.LongMath;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.document.KeyOrder;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.JsonScan;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.tool.Endpoint;
import dev.forkline.runbook.tool.Endpoint.OnReply;
import dev.forkline.runbook.tool.Job;
import dev.forkline.runbook.tool.Tool;
import java.nio.charset.CharacterCodingException;
import java.util.EnumMap;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the replies to one call.
 *
 * @param cursor the arguments that {@code next} gave for this page. They came from a reply.
 * @param mask takes the secrets out of a body, or of the headers
 * @param maxValues how many values of a body over 4 MiB an expression may read
 */
public record ReplyReader(
    Tool tool,
    Dialect dialect,
    Json args,
    @Nullable Json cursor,
    UnaryOperator<Json> mask,
    long maxValues) {
  /** For a first page, or a call that has no pages. */
  public ReplyReader(
      Tool tool, Dialect dialect, Json args, UnaryOperator<Json> mask, long maxValues) {
    this(tool, dialect, args, null, mask, maxValues);
  }

  /**
   * The step's output from a successful reply: its body, or what the tool's {@code output} picks.
   */
  public Evaluated output(ToolReply reply) {
    OnReply output = tool.endpoint().output();
    if (output != null) {
      return picked("output", output, reply);
    }
    return switch (reply.body()) {
      case Payload.Value(var json) when json.size() > Limits.MAX_OUTPUT_BYTES ->
          Evaluated.failed(tooLarge(Limits.MAX_OUTPUT_BYTES));
      case Payload.Value(var json) -> {
        Json masked = mask.apply(json);
        yield masked.size() > Limits.MAX_OUTPUT_BYTES
            ? Evaluated.failed(tooLarge(Limits.MAX_OUTPUT_BYTES) + " once its secrets are masked")
            : Evaluated.of(masked);
      }
      case Payload.Other _ ->
          Evaluated.failed(
              "the reply is not JSON, or is nested too deeply."
                  + " If the tool answers in text, give it replies: text");
      case Payload.Unreadable(var why, _) -> Evaluated.failed(why);
    };
  }

  /** What one of the tool's expressions gives, with no secret in the value or the error. */
  private Evaluated picked(String field, OnReply expression, ToolReply reply) {
    try {
      return Evaluated.of(
          KeyOrder.ofValue(evaluate(expression, reply, mask), dialect, Limits.MAX_OUTPUT_BYTES));
    } catch (ExpressionException e) {
      return Evaluated.failed("the tool's " + field + ": " + e.getMessage());
    } catch (IllegalArgumentException e) {
      return Evaluated.failed("the tool's " + field + " is " + e.getMessage());
    }
  }

  /**
   * What the tool's {@code outcome} makes of a reply, or null if the status alone decides.
   *
   * @throws ExpressionException if it cannot judge a 2xx, which then proves nothing
   */
  public @Nullable WriteVerdict outcome(ToolReply reply) {
    OnReply outcome = tool.endpoint().outcome();
    // The status of an MCP result is made up, and not_applied is about real ones.
    if (outcome == null || (tool.mcpTool() == null && tool.notApplied(reply.status()))) {
      return null;
    }
    try {
      JsonNode verdict = unmasked("outcome", outcome, reply);
      return switch (verdict.asText()) {
        case "applied" -> WriteVerdict.APPLIED;
        case "not_applied" -> WriteVerdict.NOT_APPLIED;
        case "failed" -> WriteVerdict.FAILED;
        default -> verdict.isNull() ? null : WriteVerdict.UNKNOWN;
      };
    } catch (ExpressionException e) {
      if (!reply.isSuccess()) {
        return null; // An error page from a proxy still has its status.
      }
      throw e;
    }
  }

  /**
   * The next page's address, or the arguments to change for it, or null after the last page.
   *
   * @throws ExpressionException if the tool's {@code next} gives none of those
   */
  public @Nullable JsonNode nextPage(Endpoint.Pages pages, ToolReply reply) {
    JsonNode next =
        pages.next() == null
            ? TextNode.valueOf(Objects.toString(LinkHeader.next(reply.headers().apply("Link")), ""))
            : unmasked("next", pages.next(), reply);
    if (next.isTextual()) {
      return next.textValue().isEmpty() ? null : next;
    }
    if (next.isObject()) {
      // APIs end with a cursor that is absent, null or empty.
      return next.valueStream().allMatch(ReplyReader::isBlank) ? null : next;
    }
    var _ = expect("next", next, isBlank(next), "an object, a URL or null");
    return null;
  }

  /**
   * The id in the reply to a submit, or null if it names no job.
   *
   * @throws ExpressionException if the job's {@code id} gives neither text nor a number
   */
  public @Nullable JsonNode jobId(Job job, ToolReply reply) {
    JsonNode id = unmasked("id", job.id(), reply);
    if (isBlank(id)) {
      return null;
    }
    return expect("id", id, id.isTextual() || id.isNumber(), "text or a number");
  }

  /**
   * Whether the reply says that the job has succeeded.
   *
   * @throws ExpressionException if the job's {@code done} cannot tell
   */
  public boolean isDone(Job job, ToolReply reply) {
    JsonNode done = masked("done", job.done(), reply);
    return expect("done", done, done.isBoolean(), "true or false").booleanValue();
  }

  /**
   * Why the job has failed, which is empty if the tool's {@code failed} says only that it has. Null
   * if it has not.
   *
   * @throws ExpressionException if that cannot tell
   */
  public @Nullable String failure(Job job, ToolReply reply) {
    JsonNode failed = job.failed() == null ? null : masked("failed", job.failed(), reply);
    if (failed == null || isBlank(failed)) {
      return null;
    } else if (failed.isBoolean()) {
      return failed.booleanValue() ? "" : null;
    }
    return expect("failed", failed, failed.isTextual(), "true, false, text or null").textValue();
  }

  private JsonNode masked(String field, OnReply expression, ToolReply reply) {
    Evaluated picked = picked(field, expression, reply);
    if (picked.value() == null) {
      throw new ExpressionException(String.valueOf(picked.error()));
    }
    return picked.value().tree();
  }

  private static JsonNode expect(String field, JsonNode value, boolean fits, String wanted) {
    if (!fits) {
      throw new ExpressionException(
          "the tool's " + field + " is " + Expression.kindOf(value) + ", not " + wanted);
    }
    return value;
  }

  private static boolean isBlank(JsonNode value) {
    return value.isNull() || value.isMissingNode() || "".equals(value.textValue());
  }

  /** For a value that stays on the worker. */
  private JsonNode unmasked(String field, OnReply expression, ToolReply reply) {
    try {
      return evaluate(expression, reply, UnaryOperator.identity());
    } catch (ExpressionException e) {
      // This error may quote a part of a secret, so the cause is found again without them.
      throw new ExpressionException(
          Objects.toString(
              picked(field, expression, reply).error(), "the tool's " + field + " failed"));
    }
  }

  /** One of up to 4 MiB has little text beside its values, so more of them fit. */
  public static long mostValuesOfSmallBody(long maxValues) {
    return LongMath.saturatedMultiply(4, maxValues);
  }

  public static String tooLarge(long maxBytes) {
    return "the reply is larger than " + (maxBytes >> 20) + " MiB";
  }

  private JsonNode evaluate(OnReply expression, ToolReply reply, UnaryOperator<Json> seen) {
    return expression.value().render(Bindings.of(dialect, values(expression, reply, seen)));
  }

  private Function<Variable, JsonNode> values(
      OnReply expression, ToolReply reply, UnaryOperator<Json> seen) {
    var values = new EnumMap<Variable, JsonNode>(Variable.class);
    // At once, since an || or an ?. would pass over the error of a body that cannot be read.
    if (reply.isSuccess() && expression.body() != null) {
      values.put(Variable.BODY, body(expression.body(), reply.body(), seen));
    }
    return wanted ->
        values.computeIfAbsent(
            wanted,
            variable ->
                switch (variable) {
                  case STATUS -> IntNode.valueOf(reply.status());
                  case ARGS -> args(seen);
                  case HEADERS -> seen.apply(headers(expression, reply)).tree();
                  default -> body(Objects.requireNonNull(expression.body()), reply.body(), seen);
                });
  }

  private JsonNode body(Usage usage, Payload body, UnaryOperator<Json> seen) {
    Json json =
        switch (body) {
          case Payload.Value(var value) -> value;
          case Payload.Other(var text) -> text;
          case Payload.Unreadable(var why, _) -> throw new ExpressionException(why);
        };
    long most =
        json.size() > Limits.MAX_OUTPUT_BYTES ? maxValues : mostValuesOfSmallBody(maxValues);
    if (JsonScan.readsMoreThan(most, usage, json.bytes())) {
      throw new ExpressionException("it reads more than " + most + " values of the reply");
    }
    return usage.read(seen.apply(json).bytes());
  }

  /** Those that the expression names, spelt as it spells them. */
  private Json headers(OnReply expression, ToolReply reply) {
    ObjectNode headers = JsonNodeFactory.instance.objectNode();
    for (String name : expression.headers()) {
      String value = reply.headers().apply(name);
      if (value != null) {
        headers.put(name, dialect != Dialect.ORIGINAL ? asText(value) : value);
      }
    }
    return Json.of(headers);
  }

  /** A header's characters are its bytes, which most servers mean as UTF-8. */
  private static String asText(String header) {
    try {
      return UTF_8.newDecoder().decode(ISO_8859_1.encode(header)).toString();
    } catch (CharacterCodingException notUtf8) {
      return header;
    }
  }

  private JsonNode args(UnaryOperator<Json> seen) {
    return cursor == null
        ? args.tree()
        : ((ObjectNode) args.tree()).setAll((ObjectNode) seen.apply(cursor).tree());
  }

  /**
   * The cursor for the next page. A part that {@code next} names, and gives no value for, is not
   * left over from this one. A part that it does not speak of stays.
   */
  public Json cursorAfter(Endpoint.Pages pages, ObjectNode changes) {
    ObjectNode parts =
        cursor == null ? JsonNodeFactory.instance.objectNode() : (ObjectNode) cursor.tree();
    parts.properties().removeIf(part -> pages.names(part.getKey()));
    return KeyOrder.ofValue(parts.setAll(changes), dialect);
  }

  /** The arguments of this page's request. */
  public Json argsSent() {
    return KeyOrder.ofValue(args(UnaryOperator.identity()), dialect);
  }
}
