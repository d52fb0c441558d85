package dev.forkline.runbook.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * Writes the small values that need no escape, as most arguments are. A generator takes longer to
 * set up than they take to write.
 */
final class PlainText {
  private static final int MAX_CHARS = 1_024;
  private static final int MAX_DEPTH = 4;

  private final StringBuilder text = new StringBuilder(112);
  private final boolean sorts;

  private PlainText(boolean sorts) {
    this.sorts = sorts;
  }

  /** The bytes that the generator would write, or null if it is needed, or a limit is passed. */
  static byte @Nullable [] of(JsonNode tree, boolean sorts, int maxBytes, int maxDepth) {
    var plain = new PlainText(sorts);
    return plain.add(tree, Math.min(maxDepth, MAX_DEPTH)) && plain.text.length() <= maxBytes
        ? plain.text.toString().getBytes(UTF_8)
        : null;
  }

  private boolean add(JsonNode node, int depthLeft) {
    if (node.isInt() || node.isLong() || node.isBoolean() || node.isNull()) {
      return text.append(node.asText()).length() <= MAX_CHARS;
    }
    if (node.isTextual()) {
      return !(node instanceof Masks.Text) && addString(node.textValue());
    }
    return depthLeft > 0
        && text.length() <= MAX_CHARS
        && (node.isArray() ? addArray(node, depthLeft - 1) : addObject(node, depthLeft - 1));
  }

  private boolean addArray(JsonNode array, int depthLeft) {
    text.append('[');
    for (int i = 0; i < array.size(); i++) {
      text.append(i == 0 ? "" : ",");
      if (!add(array.get(i), depthLeft)) {
        return false;
      }
    }
    text.append(']');
    return true;
  }

  private boolean addObject(JsonNode object, int depthLeft) {
    if (!object.isObject() || object instanceof Masks.Keyed) {
      return false;
    }
    text.append('{');
    String before = null;
    for (var field : object.properties()) {
      text.append(before == null ? "" : ",");
      boolean inOrder = !sorts || before == null || before.compareTo(field.getKey()) < 0;
      before = field.getKey();
      if (!inOrder || !addString(before)) {
        return false;
      }
      text.append(':');
      if (!add(field.getValue(), depthLeft)) {
        return false;
      }
    }
    text.append('}');
    return true;
  }

  private boolean addString(String value) {
    if (text.length() + value.length() > MAX_CHARS) {
      return false;
    }
    for (int i = 0; i < value.length(); i++) {
      char sign = value.charAt(i);
      if (sign < ' ' || sign > '~' || sign == '"' || sign == '\\') {
        return false;
      }
    }
    text.append('"').append(value).append('"');
    return true;
  }
}
