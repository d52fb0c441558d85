package dev.forkline.runbook.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.document.KeyOrder;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.tool.Endpoint;
import dev.forkline.runbook.tool.Endpoint.Body;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.nio.charset.Charset;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the request for a call. */
public final class RequestBuilder {
  private static final String CONTENT_TYPE = "Content-Type";
  private static final String JSON_TYPE = "application/json";
  private static final Set<String> CHANGING = Set.of("PUT", "PATCH", "DELETE");

  /** A pool's secret counts as the largest that it could be, so such requests get more room. */
  private static final int MAX_CHARS_BESIDE_POOL_SECRETS = 1 << 20;

  private RequestBuilder() {}

  /**
   * The request for one attempt. For an MCP tool, only its target and headers apply.
   *
   * @param idempotencyKey a write's key, or null for a read
   * @param secrets gives a secret's value by name, or null if there is none
   */
  public static ToolRequest build(
      Tool tool,
      Dialect dialect,
      Json args,
      @Nullable String idempotencyKey,
      Function<String, @Nullable String> secrets)
      throws RequestException {
    return build(tool, dialect, args, idempotencyKey, NullNode.getInstance(), secrets);
  }

  /** The same for a notice, which is better sent without a parameter than lost. */
  public static ToolRequest ofNotice(
      Tool tool,
      Dialect dialect,
      Json args,
      @Nullable String idempotencyKey,
      Function<String, @Nullable String> secrets)
      throws RequestException {
    var values = values(tool.endpoint(), args, idempotencyKey, NullNode.getInstance(), secrets);
    return render(tool, args, Bindings.of(dialect, values), tool.deletes());
  }

  /** The same, for a request about a job. */
  public static ToolRequest build(
      Tool tool,
      Dialect dialect,
      Json args,
      @Nullable String idempotencyKey,
      JsonNode jobId,
      Function<String, @Nullable String> secrets)
      throws RequestException {
    var values = values(tool.endpoint(), args, idempotencyKey, jobId, secrets);
    // A job's cancel changes something too, though its tool is a read.
    boolean changes =
        tool.effect() == ToolEffect.WRITE || CHANGING.contains(tool.endpoint().method());
    return render(tool, args, Bindings.of(dialect, values), changes);
  }

  private static ToolRequest render(Tool tool, Json args, Bindings bindings, boolean keepsFilters)
      throws RequestException {
    Endpoint endpoint = tool.endpoint();
    Dialect dialect = bindings.dialect();
    try {
      if (dialect != Dialect.ORIGINAL && tool.flaw() != null) {
        throw new IllegalArgumentException(tool.flaw());
      }
      int maxChars =
          tool.pool() == null || endpoint.secrets().isEmpty()
              ? Limits.MAX_REQUEST_LINE_CHARS
              : MAX_CHARS_BESIDE_POOL_SECRETS;
      Map<String, String> headers = headers(endpoint, bindings, keepsFilters, maxChars);
      byte[] body = body(endpoint, args, bindings, headers, keepsFilters);
      return new ToolRequest(
          endpoint.method(), target(endpoint, bindings, keepsFilters, maxChars), headers, body);
    } catch (ExpressionException | IllegalArgumentException e) {
      throw new RequestException(
          "cannot make the request for " + tool + ": " + e.getMessage(), false);
    }
  }

  private static Function<Variable, JsonNode> values(
      Endpoint endpoint,
      Json args,
      @Nullable String idempotencyKey,
      JsonNode jobId,
      Function<String, @Nullable String> secrets)
      throws RequestException {
    ObjectNode values = JsonNodeFactory.instance.objectNode();
    for (String name : endpoint.secrets()) {
      String value = secrets.apply(name);
      if (value == null) {
        throw new RequestException("this worker has no secret " + name, true);
      }
      values.put(name, value);
    }
    Usage usage = endpoint.args();
    JsonNode used = usage == null ? NullNode.getInstance() : usage.read(args.bytes());
    return variable ->
        switch (variable) {
          case ARGS -> used;
          case SECRETS -> values;
          case JOB_ID -> jobId;
          default ->
              idempotencyKey == null ? NullNode.getInstance() : TextNode.valueOf(idempotencyKey);
        };
  }

  private static String target(
      Endpoint endpoint, Bindings bindings, boolean keepsFilters, int maxChars) {
    String path = endpoint.url().getRawPath();
    if (endpoint.path() != null) {
      path =
          (path.endsWith("/") ? path.substring(0, path.length() - 1) : path)
              + Escaping.path(endpoint.path(), endpoint.slashedArgs(), bindings);
    }
    String query =
        Stream.of(
                Objects.toString(endpoint.url().getRawQuery(), ""),
                endpoint.query() == null
                    ? ""
                    : parameters(
                        "query",
                        endpoint.query(),
                        bindings,
                        keepsFilters,
                        endpoint.method().equals("DELETE")))
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining("&"));
    return Escaping.bounded(
        "the path and query",
        (path.isEmpty() ? "/" : path) + (query.isEmpty() ? "" : "?" + query),
        maxChars);
  }

  private static String parameters(
      String field, Template template, Bindings bindings, boolean keepsFilters, boolean deletes) {
    JsonNode parameters = template.render(bindings);
    if (keepsFilters) {
      Omissions.checkParameters(field, template, parameters, bindings);
    }
    if (deletes) {
      Omissions.checkBlanks(field, template, parameters, bindings);
    }
    return Escaping.parameters(field, parameters, bindings.dialect());
  }

  private static Map<String, String> headers(
      Endpoint endpoint, Bindings bindings, boolean keepsFilters, int maxChars) {
    var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    endpoint
        .headers()
        .forEach(
            (name, template) -> {
              JsonNode value = template.render(bindings);
              if (keepsFilters) {
                Omissions.check("the header " + name, template, bindings);
              }
              if (endpoint.method().equals("DELETE") && name.regionMatches(true, 0, "If-", 0, 3)) {
                Omissions.checkBlanks(
                    "headers",
                    new Template.Members(Map.of(name, template)),
                    JsonNodeFactory.instance.objectNode().set(name, value),
                    bindings);
              }
              if (!value.isNull() && !value.isMissingNode()) {
                headers.put(name, Escaping.header(name, value, maxChars));
              }
            });
    return headers;
  }

  private static byte[] body(
      Endpoint endpoint,
      Json args,
      Bindings bindings,
      Map<String, String> headers,
      boolean keepsFilters) {
    return switch (endpoint.body()) {
      case Body.None() -> new byte[0];
      case Body.Args() -> {
        headers.putIfAbsent(CONTENT_TYPE, JSON_TYPE);
        yield args.bytes();
      }
      case Body.Given(var template) -> {
        var type = MediaType.of(headers.computeIfAbsent(CONTENT_TYPE, _ -> JSON_TYPE));
        JsonNode value = template.render(bindings);
        yield value.isTextual() && !type.isJson()
            ? raw(value.textValue(), type.charset())
            : KeyOrder.ofValue(value, bindings.dialect(), Limits.MAX_REQUEST_BODY_BYTES).bytes();
      }
      case Body.AsForm(var fields) -> {
        headers.putIfAbsent(CONTENT_TYPE, "application/x-www-form-urlencoded");
        yield parameters("form", fields, bindings, keepsFilters, endpoint.method().equals("DELETE"))
            .getBytes(UTF_8);
      }
    };
  }

  private static byte[] raw(String text, Charset charset) {
    if (!charset.canEncode() || !charset.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("the body cannot be written in " + charset.name());
    }
    byte[] bytes = text.getBytes(charset);
    if (bytes.length > Limits.MAX_REQUEST_BODY_BYTES) {
      throw new IllegalArgumentException(
          "the body passes the limit of " + Limits.MAX_REQUEST_BODY_BYTES + " bytes");
    }
    return bytes;
  }
}
