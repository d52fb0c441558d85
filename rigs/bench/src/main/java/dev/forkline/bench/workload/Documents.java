package dev.forkline.bench.workload;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** How the benchmark reads and writes JSON: snake-case names, and every integer a {@code Long}. */
public final class Documents {
  public static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.USE_LONG_FOR_INTS)
          .build();

  private Documents() {}

  static String duration(double seconds) {
    return Math.round(seconds * 1_000) + "ms";
  }

  /** A parsed value that is known to be an object. */
  @SuppressWarnings("unchecked") // A JSON object's keys are strings.
  public static Map<String, Object> object(Object parsed) {
    return (Map<String, Object>) parsed;
  }

  public static byte[] write(Object value) {
    try {
      return JSON.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> T read(byte[] text, Class<T> type) {
    try {
      return JSON.readValue(text, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
