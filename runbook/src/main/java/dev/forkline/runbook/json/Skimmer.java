package dev.forkline.runbook.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Picks the used parts out of checked JSON text. Most of a reply is passed over, and to find where
 * a value ends takes a fraction of the time that a parser takes to skip it.
 *
 * <p>It builds only plain scalars itself, and has the parser read any other part that is used. At a
 * mask or an escaped key on the way to one, it gives up.
 */
final class Skimmer {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final VarHandle EIGHT_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** So many digits always fit an int. */
  private static final int MAX_DIGITS = 9;

  /** A larger part is not worth a copy for the parser. */
  private static final int MAX_PART_BYTES = 16 << 10;

  private final byte[] text;
  private final BiFunction<Usage, byte[], JsonNode> parser;
  private int at;

  private Skimmer(byte[] text, BiFunction<Usage, byte[], JsonNode> parser) {
    this.parser = parser;
    this.text = text;
  }

  /** What {@link Usage#read} gives, or null if it gives up. */
  static @Nullable JsonNode read(Usage usage, byte[] text) {
    return read(usage, text, Usage::parse);
  }

  static @Nullable JsonNode read(
      Usage usage, byte[] text, BiFunction<Usage, byte[], JsonNode> parser) {
    try {
      return usage.isWhole() || (text[0] != '{' && text[0] != '[')
          ? null
          : new Skimmer(text, parser).value(usage);
    } catch (IndexOutOfBoundsException cutOff) {
      return null; // The parser says what is wrong.
    }
  }

  private @Nullable JsonNode value(Usage usage) {
    if (!usage.isWhole() && (text[at] == '{' || text[at] == '[')) {
      return text[at] == '{' ? object(usage) : array(usage);
    }
    int start = at;
    if (!skipValue() || at - start > MAX_PART_BYTES) {
      return null;
    }
    JsonNode plain = plainScalar(start);
    return plain != null
        ? usage.cut(plain)
        : parser.apply(usage, Arrays.copyOfRange(text, start, at));
  }

  private @Nullable JsonNode object(Usage usage) {
    ObjectNode object = usage.newObject();
    while (hasMore('}')) {
      int start = at;
      if (text[at] != '"' || !skipString() || text[at++] != ':') {
        return null;
      }
      String key = new String(text, start + 1, at - start - 3, UTF_8);
      Usage part = usage.part(key);
      JsonNode value = part == null ? skipped() : value(part);
      if (value == null || !isAtEndOfValue()) {
        return null;
      }
      if (part != null) {
        object.set(usage.shared(key), value);
      }
    }
    return object;
  }

  private @Nullable JsonNode array(Usage usage) {
    ArrayNode array = NODES.arrayNode();
    for (int i = 0; hasMore(']'); i++) {
      Usage part = usage.part(Integer.toString(i));
      JsonNode value = part == null ? skipped() : value(part);
      if (value == null || !isAtEndOfValue()) {
        return null;
      }
      while (part != null && array.size() <= i) {
        array.add(array.size() == i ? value : NODES.nullNode());
      }
    }
    return array;
  }

  /** Steps over an opening bracket or a comma, and over the closing bracket if that is next. */
  private boolean hasMore(char closing) {
    if (text[at] != closing && text[++at] != closing) {
      return true;
    }
    at++;
    return false;
  }

  private boolean isAtEndOfValue() {
    return text[at] == ',' || text[at] == '}' || text[at] == ']';
  }

  private @Nullable JsonNode skipped() {
    return skipValue() ? NODES.missingNode() : null;
  }

  /** False if a space comes first. */
  private boolean skipValue() {
    if (text[at] <= ' ') {
      return false;
    }
    int depth = 0;
    while (depth > 0 || (!isAtEndOfValue() && text[at] > ' ')) {
      byte sign = text[at];
      if (sign == '"') {
        skipString();
      } else {
        depth += sign == '{' || sign == '[' ? 1 : sign == '}' || sign == ']' ? -1 : 0;
        at++;
      }
    }
    return true;
  }

  /** Returns whether it is free of escapes. */
  private boolean skipString() {
    boolean plain = true;
    for (at = nextQuoteOrEscape(at + 1); text[at] != '"'; at = nextQuoteOrEscape(at + 2)) {
      plain = false;
    }
    at++;
    return plain;
  }

  private int nextQuoteOrEscape(int from) {
    int next = from;
    for (; next + Long.BYTES <= text.length; next += Long.BYTES) {
      long bytes = (long) EIGHT_BYTES.get(text, next);
      long found = zeros(bytes ^ ('"' * EACH_BYTE)) | zeros(bytes ^ ('\\' * EACH_BYTE));
      if (found != 0) {
        return next + Long.numberOfTrailingZeros(found) / Byte.SIZE;
      }
    }
    while (text[next] != '"' && text[next] != '\\') {
      next++;
    }
    return next;
  }

  /** Its lowest bit that is set lies in the lowest byte that is zero. */
  private static long zeros(long bytes) {
    return (bytes - EACH_BYTE) & ~bytes & (EACH_BYTE << 7);
  }

  /** The value that has just been skipped, if it is a string without escapes or a small count. */
  private @Nullable JsonNode plainScalar(int start) {
    if (text[start] == '"') {
      return nextQuoteOrEscape(start + 1) == at - 1
          ? NODES.textNode(new String(text, start + 1, at - start - 2, UTF_8))
          : null;
    }
    if (text[start] == 't' || text[start] == 'f') {
      return NODES.booleanNode(text[start] == 't');
    }
    int count = 0;
    for (int digit = start; digit < at; digit++) {
      if (text[digit] < '0' || text[digit] > '9' || digit - start == MAX_DIGITS) {
        return null;
      }
      count = 10 * count + (text[digit] - '0');
    }
    return NODES.numberNode(count);
  }
}
