package dev.forkline.runbook.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Learns the shape of a text without building its values. */
public final class JsonScan {
  private static final JsonFactory FEEDING =
      JsonFactory.builder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();

  /** How far a text is JSON. */
  public enum Shape {
    /** Any number of whole values, as in NDJSON. */
    WHOLE,
    /** JSON as far as it goes, but it ends inside an object or a list. */
    CUT_OFF,
    OTHER
  }

  private JsonScan() {}

  public static Shape shapeOf(byte[] text) {
    try (JsonParser parser = FEEDING.createNonBlockingByteArrayParser()) {
      ((ByteArrayFeeder) parser.getNonBlockingInputFeeder()).feedInput(text, 0, text.length);
      while (parser.nextToken() != JsonToken.NOT_AVAILABLE) {
        // Only where it ends matters.
      }
      return parser.getParsingContext().inRoot() ? Shape.WHOLE : Shape.CUT_OFF;
    } catch (IOException notJson) {
      return Shape.OTHER;
    }
  }

  /** Whether {@link Usage#read} would build more values than these from this well-formed JSON. */
  public static boolean readsMoreThan(long values, Usage usage, byte[] text) {
    return text.length / 2 >= values && valuesRead(usage, text) > values;
  }

  /** How many it would build. */
  public static long valuesRead(Usage usage, byte[] text) {
    try (JsonParser parser = JsonText.parser(text)) {
      parser.nextToken();
      return count(usage, parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The keys of a well-formed object. */
  public static List<String> keys(byte[] object, boolean withNulls) {
    var keys = new ArrayList<String>();
    try (JsonParser parser = JsonText.parser(object)) {
      parser.nextToken();
      for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
        if (parser.nextToken() != JsonToken.VALUE_NULL || withNulls) {
          keys.add(key);
        }
        parser.skipChildren();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return keys;
  }

  private static long count(Usage usage, JsonParser parser) throws IOException {
    long values = 1;
    if (parser.currentToken().isStructStart()) {
      for (int i = 0; !parser.nextToken().isStructEnd(); i++) {
        String key = usage.isWhole() ? "" : Integer.toString(i);
        if (parser.currentToken() == JsonToken.FIELD_NAME) {
          key = parser.currentName();
          parser.nextToken();
        }
        Usage part = usage.part(key);
        if (part == null) {
          parser.skipChildren();
        } else {
          values += count(part, parser);
        }
      }
    }
    return values;
  }
}
