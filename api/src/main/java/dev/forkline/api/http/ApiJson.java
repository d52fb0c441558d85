package dev.forkline.api.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.forkline.runbook.Json;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Locale;

/** Writes views as JSON: names in snake case, enums in lower case, and null fields left out. */
public final class ApiJson {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .addModule(new SimpleModule().addSerializer(Instant.class, ToStringSerializer.instance))
          .addMixIn(Json.class, Spliced.class)
          .build();

  private ApiJson() {}

  /** The text of a view that holds no stand-in. */
  static Buffer render(Object view) {
    return write(view, new AnswerText()).stretches().getFirst().text();
  }

  /** Adds the view's text, on one line. */
  static AnswerText write(Object view, AnswerText text) {
    try {
      MAPPER.writeValue(text, view);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text;
  }

  /** A small view, as a client would read it. */
  public static JsonNode tree(Object view) {
    return MAPPER.valueToTree(view);
  }

  /** How the API spells an enum's constant. */
  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Overrides the annotation on {@link Json}, which a module's serializer would not. */
  @JsonSerialize(using = Splicer.class)
  private interface Spliced {}

  /** Puts a tool's output into the answer as the bytes that were stored, without decoding them. */
  static final class Splicer extends JsonSerializer<Json> {
    @Override
    public void serialize(Json json, JsonGenerator to, SerializerProvider provider)
        throws IOException {
      to.writeRawValue(""); // Writes the colon or comma that is due.
      to.flush();
      ((AnswerText) to.getOutputTarget()).splice(json);
    }
  }
}
