package dev.forkline.runbook.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tells the strings of a reply from which a secret was taken out from those that only look so.
 *
 * <p>In JSON text, a masked string or key has a space after it. Text from outside loses its spaces
 * when it is {@linkplain JsonText#checked checked}, so no tool or client can make that mark. And
 * since it is part of the bytes, it goes wherever the output goes: into the log, to a new leader,
 * to the other holders of a shared key, and into a backup.
 */
public final class Masks {
  /** What stands in a secret's place. */
  public static final String TEXT = "[secret]";

  /** A shorter secret turns up inside texts by chance, so it is masked only as a whole value. */
  public static final int MIN_SECRET_CHARS = 6;

  static final char MARK = ' ';

  private Masks() {}

  /** A masked string. */
  public static final class Text extends TextNode {
    private static final long serialVersionUID = 1;

    public Text(String text) {
      super(text);
    }
  }

  /** An object of which some keys are masked. */
  @SuppressWarnings("unchecked") // ObjectNode narrows a generic method, and its subclass is blamed.
  public static final class Keyed extends ObjectNode {
    private static final long serialVersionUID = 1;

    private final transient Set<String> masked;

    public Keyed(ObjectNode members, Set<String> masked) {
      super(JsonNodeFactory.instance);
      setAll(members);
      this.masked = masked;
    }

    Keyed(PackedMembers members, Set<String> masked) {
      super(JsonNodeFactory.instance, members);
      this.masked = masked;
    }

    Map<String, JsonNode> members() {
      return _children;
    }
  }

  /** The masked keys of a value, which are none unless it is an object. */
  public static Set<String> keysOf(JsonNode node) {
    return node instanceof Keyed object ? object.masked : Set.of();
  }

  /** Whether a masked text may have been this one. */
  public static boolean mayHide(String masked, String text) {
    String before = masked.substring(0, masked.indexOf(TEXT));
    String after = masked.substring(masked.lastIndexOf(TEXT) + TEXT.length());
    int shortest = before.isEmpty() && after.isEmpty() ? 1 : MIN_SECRET_CHARS;
    return text.length() >= before.length() + shortest + after.length()
        && text.startsWith(before)
        && text.endsWith(after);
  }

  /** The path to the first masked part of a value, such as {@code .pods[2]}, or null if none is. */
  public static @Nullable String find(JsonNode node) {
    if (node instanceof Text || node instanceof Keyed) {
      return "";
    }
    if (!node.isContainerNode()) {
      return null;
    }
    for (Map.Entry<String, JsonNode> member : node.properties()) {
      String rest = find(member.getValue());
      if (rest != null) {
        return "." + member.getKey() + rest;
      }
    }
    for (int i = 0; node.isArray() && i < node.size(); i++) {
      String rest = find(node.get(i));
      if (rest != null) {
        return "[" + i + "]" + rest;
      }
    }
    return null;
  }

  /** Whether any string in the value shows a mask, marked or not, as an error's quotation does. */
  public static boolean isShownIn(JsonNode node) {
    return node.isTextual()
        ? node.textValue().contains(TEXT)
        : node.isContainerNode() && node.valueStream().anyMatch(Masks::isShownIn);
  }

  /** The value less its masked parts. A list ends at the first, so that no item moves. */
  public static JsonNode omit(JsonNode node) {
    if (find(node) == null) {
      return node;
    }
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    if (node.isObject()) {
      ObjectNode object = nodes.objectNode();
      node.propertyStream()
          .filter(member -> !(member.getValue() instanceof Text))
          .forEach(member -> object.set(member.getKey(), omit(member.getValue())));
      return object.remove(keysOf(node));
    }
    var items = node.valueStream().takeWhile(item -> !(item instanceof Text)).map(Masks::omit);
    return node.isArray() ? nodes.arrayNode().addAll(items.toList()) : nodes.nullNode();
  }

  /**
   * Checks text that should be {@linkplain JsonText#checked checked} JSON, but for its marks.
   *
   * @throws IllegalArgumentException if it is not
   */
  public static void checkMarked(byte[] text) {
    int spaces = text.length - JsonText.checked(text).length;
    for (int i = 0; spaces > 0 && i < text.length; i++) {
      if (text[i] == '"') {
        i = JsonText.endOfString(text, i);
        spaces -= i + 1 < text.length && text[i + 1] == MARK ? 1 : 0;
      }
    }
    if (spaces > 0) {
      throw new IllegalArgumentException("it has spacing that marks no mask");
    }
  }

  /** Whether the string or key at which a parser of this text stands is masked. */
  static boolean isMarked(JsonParser parser, String token, byte[] text) {
    if (!token.contains(TEXT)) {
      return false;
    }
    int after = JsonText.endOfString(text, start(parser)) + 1;
    return after < text.length && text[after] == MARK;
  }

  private static int start(JsonParser parser) {
    return (int) parser.currentTokenLocation().getByteOffset();
  }

  /**
   * Checked JSON text, in which each key, string and number that {@code mask} changes is replaced
   * and marked. The rest stays byte for byte.
   */
  public static byte[] apply(byte[] json, UnaryOperator<String> mask) {
    var out = new ByteArrayOutputStream();
    var keys = new DistinctKeys();
    int copied = 0;
    try (JsonParser parser = JsonText.parser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        boolean quoted = token == JsonToken.FIELD_NAME || token == JsonToken.VALUE_STRING;
        String text = quoted || token.isNumeric() ? parser.getText() : "";
        String masked = mask.apply(text);
        if (!masked.equals(text)) {
          int start = start(parser);
          String shown = token == JsonToken.FIELD_NAME ? keys.of(text, masked) : masked;
          out.write(json, copied, start - copied);
          out.writeBytes(JsonText.canonical(new Text(shown), Integer.MAX_VALUE, 1));
          copied = quoted ? JsonText.endOfString(json, start) + 1 : start + text.length();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (copied == 0) {
      return json;
    }
    out.write(json, copied, json.length - copied);
    return out.toByteArray();
  }

  /** Two keys that differ only in their secrets must stay two. */
  private static final class DistinctKeys {
    private final Map<String, String> shown = new HashMap<>();
    private final Map<String, Integer> counts = new HashMap<>();

    String of(String key, String masked) {
      return shown.computeIfAbsent(
          key,
          _ -> {
            int count = counts.merge(masked, 1, Integer::sum);
            return count == 1 ? masked : masked.replace(TEXT, TEXT + count + TEXT);
          });
    }
  }
}
