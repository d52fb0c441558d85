package dev.forkline.worker.mcp;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.Payload;
import dev.forkline.runbook.call.ToolReply;
import dev.forkline.runbook.json.HalfPairs;
import dev.forkline.runbook.tool.Endpoint;
import dev.forkline.worker.call.Verdicts;
import io.modelcontextprotocol.modern.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.ErrorCodes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Says what an MCP tool's result means for one call, whatever carried it. */
public record McpResults(Verdicts verdicts) {
  /** The JSON-RPC errors that would only come again, if a read were retried. */
  public static final Set<Integer> REFUSALS =
      Set.of(
          ErrorCodes.PARSE_ERROR,
          ErrorCodes.INVALID_REQUEST,
          ErrorCodes.METHOD_NOT_FOUND,
          ErrorCodes.INVALID_PARAMS,
          McpSchema.ErrorCodes.HEADER_MISMATCH,
          McpSchema.ErrorCodes.MISSING_REQUIRED_CLIENT_CAPABILITY);

  private static final Set<String> RESULT_MEMBERS =
      Set.of("content", "structuredContent", "isError", "resultType", "_meta");

  /** Go writes an empty list as null, or not at all. Other members may say that more is to come. */
  public static boolean isFinal(Map<?, ?> result) {
    if (result.get("resultType") instanceof String type && !type.equals("complete")) {
      return false;
    }
    return result.get("content") instanceof List
        || result.get("structuredContent") != null
        || (result.get("content") == null && RESULT_MEMBERS.containsAll(result.keySet()));
  }

  public Outcome of(Map<?, ?> result) {
    List<?> content = result.get("content") instanceof List<?> blocks ? blocks : List.of();
    Object structured = result.get("structuredContent");
    byte[] body;
    if (verdicts.tool().endpoint().replies() == Endpoint.ReplyForm.CONTENT) {
      body = McpJson.encode(content);
    } else {
      body = structured == null ? unwrapped(content) : McpJson.encode(structured);
      body = isANull(result, body) ? Json.NULL.bytes() : body;
    }
    if (!Boolean.TRUE.equals(result.get("isError"))) {
      return verdicts.of(new ToolReply(200, _ -> null, payload(body), body));
    }
    // Servers give an empty structure beside the words that say what went wrong.
    byte[] said = content.isEmpty() ? body : unwrapped(content);
    return verdicts.ofMcpError(new ToolReply(500, _ -> null, payload(body), said));
  }

  /**
   * From 2026-07-28 on, null is a result like any other. But some servers write it for a member
   * that is absent, so the text beside it must agree.
   */
  private static boolean isANull(Map<?, ?> result, byte[] fromContent) {
    return result.containsKey("resultType")
        && result.containsKey("structuredContent")
        && result.get("structuredContent") == null
        && Arrays.equals(fromContent, McpJson.encode("null"));
  }

  /** A lone text (as JSON, if it is an object or list), or else all the blocks. */
  private byte[] unwrapped(List<?> content) {
    if (content.size() == 1
        && content.getFirst() instanceof Map<?, ?> block
        && "text".equals(block.get("type"))
        && block.get("text") instanceof String text) {
      return !verdicts.tool().endpoint().textReplies() && isStructure(text)
          ? HalfPairs.escapedIn(text)
          : McpJson.encode(text);
    }
    return McpJson.encode(content);
  }

  private static Payload payload(byte[] body) {
    try {
      return new Payload.Value(Json.parse(body));
    } catch (IllegalArgumentException e) {
      return new Payload.Unreadable("the answer cannot be read: " + e.getMessage());
    }
  }

  private static boolean isStructure(String text) {
    try {
      byte first = Json.parse(text).bytes()[0];
      return first == '{' || first == '[';
    } catch (IllegalArgumentException notJson) {
      return false;
    }
  }
}
