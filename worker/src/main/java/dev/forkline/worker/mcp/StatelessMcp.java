package dev.forkline.worker.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import io.modelcontextprotocol.modern.McpSchema.MetaKeys;
import io.modelcontextprotocol.modern.ToolParamHeaderAnnotations;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCRequest;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCResponse;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What MCP's revision 2026-07-28, which has no handshake, asks of each request. It is spoken only
 * to a server that refuses the handshake: one that knows both shapes some results by the revision,
 * and a runbook must go on getting those that it was written for.
 */
public final class StatelessMcp {
  public static final String REVISION = "2026-07-28";

  /** Ordered, since every attempt at a write must have the same bytes. */
  public static final ImmutableMap<String, Object> META =
      ImmutableMap.of(
          MetaKeys.PROTOCOL_VERSION, REVISION,
          MetaKeys.CLIENT_INFO, ImmutableMap.of("name", "forkline", "version", "1"),
          MetaKeys.CLIENT_CAPABILITIES, Map.of());

  private static final Pattern PLAIN = Pattern.compile("(?!=\\?base64\\?)([!-~]([ -~]*[!-~])?)");

  private StatelessMcp() {}

  /** Whether this answer to {@code server/discover} offers the revision. */
  public static boolean isOfferedBy(JSONRPCResponse answer) {
    return answer.result() instanceof Map<?, ?> result
        && result.get("supportedVersions") instanceof List<?> revisions
        && revisions.contains(REVISION);
  }

  /** A request's parameters, as JSON text of an object that is not empty, with the metadata. */
  static String withMeta(String parameters) {
    return "{\"_meta\":" + new String(McpJson.encode(META), UTF_8) + "," + parameters.substring(1);
  }

  static @Nullable Object schemaOf(String tool, Map<?, ?> listed) {
    for (Object each : listed.get("tools") instanceof List<?> tools ? tools : List.of()) {
      if (each instanceof Map<?, ?> described && tool.equals(described.get("name"))) {
        return described.get("inputSchema");
      }
    }
    return null;
  }

  static JSONRPCRequest listing(Object id, @Nullable String cursor) {
    return new JSONRPCRequest(
        McpSchema.JSONRPC_VERSION,
        McpSchema.METHOD_TOOLS_LIST,
        id,
        cursor == null ? Map.of("_meta", META) : Map.of("_meta", META, "cursor", cursor));
  }

  static Map<String, String> headers(String method) {
    return Map.of("MCP-Protocol-Version", REVISION, "Mcp-Method", method);
  }

  /** Those that repeat a call's tool, and the arguments that the tool's schema marks. */
  static Map<String, String> callHeaders(
      String tool, @Nullable Object schema, Supplier<JsonNode> arguments) {
    var headers = new LinkedHashMap<>(Map.of("Mcp-Name", encoded(tool)));
    mirror(schema, arguments, headers);
    return headers;
  }

  private static void mirror(
      @Nullable Object schema, Supplier<JsonNode> value, Map<String, String> headers) {
    if (!(schema instanceof Map<?, ?> parts)) {
      return;
    }
    if (parts.get(ToolParamHeaderAnnotations.KEYWORD) instanceof String name
        && name.matches("[\\w!#$%&'*+.^`|~-]+")) {
      JsonNode given = value.get();
      if (given.isValueNode() && !given.isNull()) {
        String text =
            given.isNumber()
                ? given.decimalValue().stripTrailingZeros().toPlainString()
                : given.asText();
        headers.put("Mcp-Param-" + name, encoded(text));
      }
    }
    if (parts.get("properties") instanceof Map<?, ?> properties) {
      properties.forEach(
          (name, inner) -> mirror(inner, () -> value.get().path(String.valueOf(name)), headers));
    }
  }

  private static String encoded(String text) {
    return PLAIN.matcher(text).matches()
        ? text
        : "=?base64?" + Base64.getEncoder().encodeToString(text.getBytes(UTF_8)) + "?=";
  }
}
