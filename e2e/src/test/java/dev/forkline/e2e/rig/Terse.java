package dev.forkline.e2e.rig;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.UncheckedIOException;

/** JSON that fits in a Java string: bare names, single quotes, and %s for each value. */
public final class Terse {
  private static final JsonMapper STRICT = new JsonMapper();
  private static final JsonMapper LENIENT =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES)
          .enable(JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES)
          .enable(JsonReadFeature.ALLOW_TRAILING_COMMA)
          .build();

  private Terse() {}

  public static JsonNode json(String text, Object... values) {
    return read(LENIENT, fill(text, values));
  }

  /** For what Forkline sends, which must be real JSON. */
  public static JsonNode strict(String text) {
    return read(STRICT, text);
  }

  @SuppressWarnings("AnnotateFormatMethod") // Without values, a % is just text.
  public static String fill(String text, Object... values) {
    return values.length == 0 ? text : text.formatted(values);
  }

  private static JsonNode read(JsonMapper mapper, String text) {
    try {
      return mapper.readTree(text);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException("Not JSON: " + text, e);
    }
  }
}
