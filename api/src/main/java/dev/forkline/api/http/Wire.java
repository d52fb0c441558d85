package dev.forkline.api.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.forkline.runbook.Json;
import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Writes views as JSON: names in snake case, enums in lower case, and null fields left out. */
public final class Wire {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .addModule(
              new SimpleModule()
                  .addSerializer(Instant.class, ToStringSerializer.instance)
                  .addSerializer(Json.class, new Splicer()))
          .build();

  private Wire() {}

  /** The view's text, on one line. */
  static Buffer render(Object view) {
    var text = new Text();
    try {
      MAPPER.writeValue(text, view);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toBuffer();
  }

  /** How the API spells an enum's constant. */
  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Puts a tool's output into the answer as the bytes that were stored, without decoding them. */
  private static final class Splicer extends JsonSerializer<Json> {
    @Override
    public void serialize(Json json, JsonGenerator to, SerializerProvider provider)
        throws IOException {
      to.writeRawValue(""); // Writes the colon or comma that is due.
      to.flush();
      ((Text) to.getOutputTarget()).splice(json.bytes());
    }
  }

  /** Refers to large values instead of copying them, so a huge history is not on the heap twice. */
  private static final class Text extends ByteArrayOutputStream {
    private static final int MAX_COPIED_BYTES = 4096;

    private final List<byte[]> parts = new ArrayList<>();

    Text() {
      super(512);
    }

    void splice(byte[] value) {
      if (value.length <= MAX_COPIED_BYTES) {
        writeBytes(value);
      } else {
        parts.add(toByteArray());
        parts.add(value);
        reset();
      }
    }

    Buffer toBuffer() {
      parts.add(toByteArray());
      return BufferInternal.buffer(Unpooled.wrappedBuffer(parts.toArray(byte[][]::new)));
    }
  }
}
