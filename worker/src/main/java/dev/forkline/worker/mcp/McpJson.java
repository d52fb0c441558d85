package dev.forkline.worker.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.forkline.runbook.Limits;
import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.json.jackson2.JacksonMcpJsonMapper;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** MCP's messages as bytes, with every number as its sender meant it. */
final class McpJson {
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

  private McpJson() {}

  /** There are several in a batch, and none in the empty event that opens a stream. */
  static List<JSONRPCMessage> decode(byte[] bytes) {
    try {
      String text =
          UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString().replaceFirst("^\uFEFF", "");
      if (!text.stripLeading().startsWith("[")) {
        return List.of(McpSchema.deserializeJsonRpcMessage(MAPPER, text));
      }
      var batch = new ArrayList<JSONRPCMessage>();
      for (Object item : MAPPER.readValue(text, List.class)) {
        batch.add(McpSchema.deserializeJsonRpcMessage(MAPPER, MAPPER.writeValueAsString(item)));
      }
      return batch;
    } catch (IOException | RuntimeException notAMessage) {
      return List.of();
    }
  }

  static byte[] encode(Object value) {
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
