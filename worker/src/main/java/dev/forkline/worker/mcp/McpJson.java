package dev.forkline.worker.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.json.JsonScan;
import dev.forkline.runbook.json.Usage;
import dev.forkline.worker.http.ValueRoom;
import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.json.jackson2.JacksonMcpJsonMapper;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.ErrorCodes;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCMessage;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCRequest;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** MCP's messages as bytes, with every number as its sender meant it. */
public final class McpJson {
  static final McpJsonMapper MAPPER =
      new JacksonMcpJsonMapper(
          new ObjectMapper(
                  JsonFactory.builder()
                      .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                      .streamReadConstraints(
                          StreamReadConstraints.builder()
                              .maxNameLength(Limits.MAX_OUTPUT_BYTES)
                              .build())
                      .build())
              .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
              .registerModule(new SimpleModule().addSerializer(BigDecimal.class, new Fractions())));

  /** A result's values are still held while an expression has its own copy of them. */
  private static final long MOST_VALUES = ValueRoom.MOST_VALUES * 2 / 3;

  private McpJson() {}

  /**
   * The requests and responses. There are several in a batch, and none in the empty event that
   * opens a stream.
   */
  public static List<JSONRPCMessage> decode(byte[] bytes) {
    try {
      if (JsonScan.readsMoreThan(MOST_VALUES, Usage.whole(), bytes)) {
        return tooManyValues(bytes);
      }
      String text =
          UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString().replaceFirst("^\uFEFF", "");
      Object value = MAPPER.readValue(text, Object.class);
      var batch = new ArrayList<JSONRPCMessage>();
      for (Object item : value instanceof List<?> items ? items : List.of(value)) {
        if (item instanceof Map<?, ?> message && message.get("id") != null) {
          batch.add(
              message.containsKey("method")
                  ? MAPPER.convertValue(message, JSONRPCRequest.class)
                  : response(message));
        }
      }
      return batch;
    } catch (IOException | RuntimeException notAMessage) {
      return List.of();
    }
  }

  private static List<JSONRPCMessage> tooManyValues(byte[] message) {
    Usage ofId = Usage.whole().under("id");
    JsonNode id = JsonScan.readsMoreThan(2, ofId, message) ? null : ofId.read(message).get("id");
    if (id == null) {
      return List.of();
    }
    String why =
        "the answer has more than " + MOST_VALUES + " values, which this worker's heap cannot hold";
    var error = Map.of("code", ErrorCodes.PARSE_ERROR, "message", why);
    return List.of(response(Map.of("id", MAPPER.convertValue(id, Object.class), "error", error)));
  }

  /** However it is misshapen, an answer with a call's id shows that the server took the call. */
  private static JSONRPCResponse response(Map<?, ?> message) {
    Object id = message.get("id");
    Object result = message.get("result");
    Object error = message.get("error");
    if (error == null && result != null) {
      return new JSONRPCResponse(McpSchema.JSONRPC_VERSION, id, result, null);
    }
    Map<?, ?> parts = error instanceof Map<?, ?> given ? given : Map.of();
    int code = parts.get("code") instanceof Integer given ? given : ErrorCodes.INTERNAL_ERROR;
    String why =
        parts.get("message") instanceof String given ? given : new String(encode(message), UTF_8);
    return new JSONRPCResponse(
        McpSchema.JSONRPC_VERSION, id, null, new JSONRPCResponse.JSONRPCError(code, why, null));
  }

  public static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Jackson would write 1.5e1 as the integer 15, whose division is another. */
  private static final class Fractions extends JsonSerializer<BigDecimal> {
    @Override
    public void serialize(BigDecimal fraction, JsonGenerator to, SerializerProvider provider)
        throws IOException {
      to.writeNumber(fraction.scale() == 0 ? fraction.setScale(1) : fraction);
    }
  }
}
