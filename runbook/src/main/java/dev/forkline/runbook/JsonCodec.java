package dev.forkline.runbook;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.forkline.runbook.json.JsonText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** How Jackson writes and reads a {@link Json} that is a field of something else. */
final class JsonCodec {
  private JsonCodec() {}

  static final class Writer extends JsonSerializer<Json> {
    @Override
    public void serialize(Json json, JsonGenerator to, SerializerProvider provider)
        throws IOException {
      if (to instanceof TokenBuffer) {
        // Someone is making a tree, in which binary would show as base64.
        provider.defaultSerializeValue(json.tree(), to);
      } else if (json.standIn() != null && to.canWriteBinaryNatively()) {
        provider.defaultSerializeValue(json.standIn(), to);
      } else if (to.canWriteBinaryNatively()) {
        to.writeBinary(json.bytes());
      } else {
        to.writeRawValue(new String(json.bytes(), UTF_8));
      }
    }
  }

  static final class Parser extends JsonDeserializer<Json> {
    @Override
    public Json deserialize(JsonParser from, DeserializationContext context) throws IOException {
      if (from.hasToken(JsonToken.VALUE_EMBEDDED_OBJECT)) {
        return Json.trusted(from.getBinaryValue());
      }
      if (from.getCodec() != null && from.getCodec().getFactory().canHandleBinaryNatively()) {
        return Json.of(context.readValue(from, Json.StandIn.class));
      }
      var text = new ByteArrayOutputStream();
      try (JsonGenerator to = JsonText.generator(text)) {
        copy(from, to);
      }
      return Json.parse(text.toByteArray());
    }

    /** Jackson's own copy would rewrite each fraction through a double. */
    private static void copy(JsonParser from, JsonGenerator to) throws IOException {
      int depth = 0;
      do {
        JsonToken token = from.currentToken();
        if (token == JsonToken.VALUE_NUMBER_FLOAT) {
          to.writeNumber(from.getText());
        } else {
          to.copyCurrentEvent(from);
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      } while (depth > 0 && from.nextToken() != null);
    }
  }
}
