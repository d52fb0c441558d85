package dev.forkline.runbook.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Map;

/** Checks and writes JSON text. */
public final class JsonText {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  // Users choose the keys, so they must not fill the JVM's table of interned strings.
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Limits.MAX_REPLY_BYTES)
                  .maxStringLength(Limits.MAX_REPLY_BYTES)
                  .build())
          .build();

  private JsonText() {}

  public static JsonParser parser(byte[] text) throws IOException {
    return FACTORY.createParser(text);
  }

  public static JsonGenerator generator(OutputStream out) throws IOException {
    return FACTORY.createGenerator(out);
  }

  /**
   * The text without byte order mark or spacing, or an IllegalArgumentException if it is not JSON.
   */
  public static byte[] checked(byte[] given) {
    return switch (CommonJson.in(given)) {
      case COMPACT -> given;
      case SPACED -> withoutSpace(given);
      case UNSURE -> checkedByParser(given);
    };
  }

  static byte[] checkedByParser(byte[] given) {
    int mark = BYTE_ORDER_MARK.length;
    boolean marked =
        given.length >= mark && Arrays.equals(given, 0, mark, BYTE_ORDER_MARK, 0, mark);
    byte[] text = marked ? Arrays.copyOfRange(given, mark, given.length) : given;
    try (JsonParser parser = parser(text)) {
      checkValue(parser);
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException("not JSON: more text follows the value");
      }
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("not JSON: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return withoutSpace(text);
  }

  /** The parser skips over some broken sequences on which it would fail when it reads them. */
  private static void checkEncoding(byte[] text, int from, int to) {
    try {
      UTF_8.newDecoder().decode(ByteBuffer.wrap(text, from, to - from));
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("not JSON: a string is not valid UTF-8", e);
    }
  }

  private static void checkValue(JsonParser parser) throws IOException {
    int depth = 0;
    do {
      JsonToken token = parser.nextToken();
      if (token == null) {
        throw new IllegalArgumentException("not JSON: there is no value");
      } else if (token.isStructStart()) {
        checkDepth(++depth, Limits.MAX_JSON_DEPTH);
      } else if (token.isStructEnd()) {
        depth--;
      } else if (token == JsonToken.VALUE_NUMBER_FLOAT
          && Double.isInfinite(parser.getDoubleValue())) {
        throw new IllegalArgumentException("a number is too large for a 64-bit fraction");
      }
    } while (depth > 0);
  }

  private static void checkDepth(int depth, int maxDepth) {
    if (depth > maxDepth) {
      throw new IllegalArgumentException("nested more than " + maxDepth + " levels deep");
    }
  }

  /** The text is spliced raw into line-based formats, where a line break would end it early. */
  private static byte[] withoutSpace(byte[] json) {
    ByteArrayOutputStream kept = null;
    int from = 0;
    for (int i = 0; i < json.length; i++) {
      if (json[i] == '"') {
        i = endOfString(json, i);
      } else if (json[i] <= ' ') {
        kept = kept == null ? new ByteArrayOutputStream(json.length) : kept;
        kept.write(json, from, i - from);
        from = i + 1;
      }
    }
    if (kept == null) {
      return json;
    }
    kept.write(json, from, json.length - from);
    return kept.toByteArray();
  }

  static int endOfString(byte[] json, int start) {
    int end = start + 1;
    int bits = 0;
    for (; json[end] != '"'; end++) {
      bits |= json[end];
      if (json[end] == '\\') {
        end++;
      }
    }
    boolean ascii = bits >= 0;
    if (!ascii) {
      checkEncoding(json, start, end);
    }
    return end;
  }

  /** A value as it reads inside a text: a string bare, and anything else as canonical JSON. */
  public static String plain(JsonNode value) {
    return value.isTextual()
        ? value.textValue()
        : new String(canonical(value, Limits.MAX_ARGS_BYTES, Limits.MAX_JSON_DEPTH), UTF_8);
  }

  /**
   * A fraction as text. Java would give a Unix time such as 1700000000.5 an exponent, which few
   * APIs expect. An infinity, which JSON lacks, is spelled as Prometheus spells it.
   */
  public static String fraction(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "NaN" : value > 0 ? "+Inf" : "-Inf";
    }
    double size = Math.abs(value);
    if (size < 1e-6 || size >= 1e21) {
      return Double.toString(value);
    }
    String digits = BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    return digits.contains(".") ? digits : digits + ".0";
  }

  /** The tree's text with sorted keys, or an IllegalArgumentException if it passes a limit. */
  public static byte[] canonical(JsonNode tree, int maxBytes, int maxDepth) {
    return write(tree, true, maxBytes, maxDepth);
  }

  /** The same, with the keys in the tree's own order. */
  public static byte[] inOrder(JsonNode tree, int maxBytes, int maxDepth) {
    return write(tree, false, maxBytes, maxDepth);
  }

  private static byte[] write(JsonNode tree, boolean sorts, int maxBytes, int maxDepth) {
    byte[] plain = PlainText.of(tree, sorts, maxBytes, maxDepth);
    return plain != null ? plain : generated(tree, sorts, maxBytes, maxDepth);
  }

  static byte[] generated(JsonNode tree, boolean sorts, int maxBytes, int maxDepth) {
    var out = new ByteArrayOutputStream(128);
    try (JsonGenerator to = generator(out)) {
      new Writer(to, out, sorts, maxBytes, maxDepth).write(tree, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    checkSize(out, maxBytes);
    return out.toByteArray();
  }

  private record Writer(
      JsonGenerator to, ByteArrayOutputStream out, boolean sorts, int maxBytes, int maxDepth) {
    void write(JsonNode node, int depth) throws IOException {
      checkSize(out, maxBytes);
      switch (node.getNodeType()) {
        case OBJECT -> {
          checkDepth(depth + 1, maxDepth);
          var fields = new ArrayList<>(node.properties());
          if (sorts) {
            fields.sort(Map.Entry.comparingByKey());
          }
          to.writeStartObject();
          for (var field : fields) {
            checkKey(field.getKey());
            to.writeFieldName(field.getKey());
            if (Masks.keysOf(node).contains(field.getKey())) {
              to.writeRaw(Masks.MARK);
            }
            write(field.getValue(), depth + 1);
          }
          to.writeEndObject();
        }
        case ARRAY -> {
          checkDepth(depth + 1, maxDepth);
          to.writeStartArray();
          for (JsonNode item : node) {
            write(item, depth + 1);
          }
          to.writeEndArray();
        }
        case STRING -> {
          to.writeString(node.textValue());
          if (node instanceof Masks.Text) {
            to.writeRaw(Masks.MARK);
          }
        }
        case NUMBER -> to.writeNumber(number(node));
        case BOOLEAN -> to.writeBoolean(node.booleanValue());
        case NULL, MISSING -> to.writeNull();
        case BINARY, POJO -> throw new IllegalArgumentException("not JSON: " + node.getNodeType());
      }
    }
  }

  private static String number(JsonNode node) {
    if (node.isIntegralNumber()) {
      return node.asText();
    }
    if (!Double.isFinite(node.doubleValue())) {
      throw new IllegalArgumentException("JSON has no number " + node.asText());
    }
    return fraction(node.doubleValue());
  }

  /** Jackson would write such a key, and then fail to read it. */
  private static void checkKey(String key) {
    if (HalfPairs.occurIn(key)) {
      throw new IllegalArgumentException("not JSON: a key holds half a surrogate pair");
    }
  }

  private static void checkSize(ByteArrayOutputStream out, int maxBytes) {
    if (out.size() > maxBytes) {
      throw tooLarge(maxBytes);
    }
  }

  public static IllegalArgumentException tooLarge(int maxBytes) {
    return new IllegalArgumentException("larger than the limit of " + maxBytes + " bytes");
  }
}
