package dev.forkline.runbook.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a JSON value that some expressions read: a tree of keys and constant indexes.
 *
 * <p>A leaf is read whole, for its size, or only for its kind (as by {@code has(x)} and {@code x !=
 * null}).
 */
public final class Usage {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final int MAX_SKIMMED_BYTES = 256 << 10;
  private static final int MAX_SHARED_KEYS = 8;
  private static final Usage WHOLE = new Usage(true, false, Map.of());
  private static final Usage KIND = new Usage(false, false, Map.of());
  private static final Usage SIZE = new Usage(false, true, Map.of());

  private final boolean whole;

  /** Whether its size is read. Only of a list does that spare the contents. */
  private final boolean sized;

  /** By key, or by an index's digits. Which of the two is meant depends on the value met. */
  private final Map<String, Usage> parts;

  private final String[] keys;

  private Usage(boolean whole, boolean sized, Map<String, Usage> parts) {
    this.sized = sized;
    this.whole = whole;
    this.parts = parts;
    keys = parts.keySet().toArray(String[]::new);
  }

  /** All of the value is read. */
  public static Usage whole() {
    return WHOLE;
  }

  /** At most the value's kind is read: whether it is there, and whether it is null. */
  public static Usage kind() {
    return KIND;
  }

  public static Usage size() {
    return SIZE;
  }

  /** Whether all of an object or a text is read. */
  public boolean isWhole() {
    return whole || sized;
  }

  /** The parts that are read, in order of their keys. Empty if the value is read whole. */
  public Map<String, Usage> parts() {
    return parts;
  }

  /** What may be read of one part, or null if nothing is. */
  public @Nullable Usage part(String key) {
    return isWhole() ? WHOLE : parts.get(key);
  }

  /** An equal key, which all views share if this has few. */
  String shared(String key) {
    for (int i = 0; i < Math.min(keys.length, MAX_SHARED_KEYS); i++) {
      if (keys[i].equals(key)) {
        return keys[i];
      }
    }
    return key;
  }

  /** The usage of a value that holds this one under {@code key}. */
  public Usage under(String key) {
    return new Usage(false, false, Map.of(key, this));
  }

  /** What either usage reads. */
  public Usage and(Usage other) {
    if (whole || other.whole) {
      return WHOLE;
    }
    var merged = new TreeMap<>(parts);
    other.parts.forEach((key, part) -> merged.merge(key, part, Usage::and));
    return new Usage(
        false, sized || other.sized, Collections.unmodifiableMap(new LinkedHashMap<>(merged)));
  }

  /** Reads the used parts of well-formed JSON, and skips the rest without decoding it. */
  public JsonNode read(byte[] text) {
    JsonNode skimmed = Skimmer.read(this, text);
    return skimmed != null ? skimmed : parse(text);
  }

  /** The same as a read-only tree, which takes a few times the heap of its text at most. */
  public JsonNode readCompact(byte[] text) {
    JsonNode skimmed = Skimmer.read(this, text, Usage::pack);
    return skimmed != null ? skimmed : pack(text);
  }

  private JsonNode pack(byte[] text) {
    return TreePacker.make(maker -> parse(text, maker));
  }

  /** The same as a part of the tree that is being made. */
  public JsonNode parse(byte[] text, TreeMaker maker) {
    return requireNonNull(parse(text, new Reading(Long.MAX_VALUE, maker)));
  }

  /** As {@link #read}, by the parser alone. */
  JsonNode parse(byte[] text) {
    return parse(text, TreeMaker.PLAIN);
  }

  /** The same for a tree with no masks. The result may share nodes with it. */
  public JsonNode cut(JsonNode tree) {
    if (whole || (sized && !tree.isArray())) {
      return tree;
    }
    return switch (tree.getNodeType()) {
      case OBJECT -> cutObject(tree);
      case ARRAY -> cutArray(tree);
      case STRING -> NODES.textNode("");
      case NUMBER -> tree.isIntegralNumber() ? NODES.numberNode(0) : NODES.numberNode(0.0);
      case BOOLEAN -> NODES.booleanNode(false);
      case NULL, MISSING, BINARY, POJO -> NODES.nullNode();
    };
  }

  private JsonNode cutObject(JsonNode tree) {
    ObjectNode object = newObject();
    for (var field : tree.properties()) {
      Usage part = parts.get(field.getKey());
      if (part != null) {
        object.set(field.getKey(), part.cut(field.getValue()));
      }
    }
    return object;
  }

  private JsonNode cutArray(JsonNode tree) {
    ArrayNode array = NODES.arrayNode();
    for (int i = 0; i < tree.size(); i++) {
      Usage part = parts.get(Integer.toString(i));
      while (array.size() <= i && (part != null || sized)) {
        array.addNull();
      }
      if (part != null) {
        array.set(i, part.cut(tree.get(i)));
      }
    }
    return array;
  }

  /** Most views have a field or two, and every live workflow holds several. */
  ObjectNode newObject() {
    return whole
        ? NODES.objectNode()
        : new ObjectNode(NODES, LinkedHashMap.newLinkedHashMap(keys.length));
  }

  /** Null as soon as the tree passes a size, as {@link TreeSize} measures it. */
  @Nullable JsonNode readWithin(byte[] text, int size) {
    // Skimming does not stop early, so it is for texts that cannot hold much.
    JsonNode skimmed = text.length > MAX_SKIMMED_BYTES ? null : Skimmer.read(this, text);
    if (skimmed == null) {
      return parse(text, new Reading(size, TreeMaker.PLAIN));
    }
    return TreeSize.isWithin(skimmed, size) ? skimmed : null;
  }

  private @Nullable JsonNode parse(byte[] text, Reading reading) {
    try (JsonParser parser = JsonText.parser(text)) {
      parser.nextToken();

      JsonNode tree = value(parser, text, reading);
      return reading.isSpent() ? null : tree;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      reading.wide.giveBack();
    }
  }

  private static final class Reading {
    final WidePermit wide = new WidePermit();
    final TreeMaker maker;
    long sizeLeft;

    Reading(long size, TreeMaker maker) {
      sizeLeft = size;
      this.maker = maker;
    }

    boolean isSpent() {
      return sizeLeft < 0;
    }
  }

  private JsonNode value(JsonParser parser, byte[] text, Reading reading) throws IOException {
    if (sized && !parser.hasToken(JsonToken.START_ARRAY)) {
      return WHOLE.value(parser, text, reading);
    }
    boolean isText = whole && parser.hasToken(JsonToken.VALUE_STRING);
    reading.sizeLeft -= TreeSize.NODE + (isText ? parser.getTextLength() : 0);
    // A scalar that is read only for its kind gives way to a blank one, so that replies which
    // differ only there have equal views.
    return switch (parser.currentToken()) {
      case START_OBJECT -> object(parser, text, reading);
      case START_ARRAY -> array(parser, text, reading);
      case VALUE_STRING -> whole ? string(parser, text) : NODES.textNode("");
      case VALUE_NUMBER_INT -> whole ? integer(parser) : NODES.numberNode(0);
      case VALUE_NUMBER_FLOAT -> NODES.numberNode(whole ? parser.getDoubleValue() : 0.0);
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(whole && parser.getBooleanValue());
      default -> NODES.nullNode();
    };
  }

  private static JsonNode string(JsonParser parser, byte[] text) throws IOException {
    String value = parser.getText();
    return Masks.isMarked(parser, value, text) ? new Masks.Text(value) : NODES.textNode(value);
  }

  private static JsonNode integer(JsonParser parser) throws IOException {
    return switch (parser.getNumberType()) {
      case INT -> NODES.numberNode(parser.getIntValue());
      case LONG -> NODES.numberNode(parser.getLongValue());
      default -> NODES.numberNode(parser.getBigIntegerValue());
    };
  }

  private JsonNode object(JsonParser parser, byte[] text, Reading reading) throws IOException {
    ObjectNode object = newObject();
    Set<String> masked = null;
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      Usage part = part(key);
      if (Masks.isMarked(parser, key, text)) {
        // It may be one of the keys that are used, so the view must show that it is there.
        masked = masked == null ? new HashSet<>() : masked;
        masked.add(key);
        part = part == null ? KIND : part;
      }
      parser.nextToken();
      if (part == null) {
        parser.skipChildren();
      } else {
        reading.sizeLeft -= key.length();
        object.set(key, part.value(parser, text, reading));
        if (reading.maker instanceof TreePacker) {
          reading.wide.takeFor(object.size());
        }
      }
      if (reading.isSpent()) {
        break;
      }
    }
    return reading.maker.finish(masked == null ? object : new Masks.Keyed(object, masked));
  }

  /** Unused items become nulls that hold the used ones' places, and its size if that is read. */
  private JsonNode array(JsonParser parser, byte[] text, Reading reading) throws IOException {
    ArrayNode array = reading.maker.newList();
    for (int i = 0; !reading.isSpent() && parser.nextToken() != JsonToken.END_ARRAY; i++) {
      Usage part = whole ? WHOLE : parts.get(Integer.toString(i));
      if (part == null) {
        parser.skipChildren();
        if (sized) {
          array.addNull();
          reading.sizeLeft -= TreeSize.NODE;
        }
        continue;
      }
      while (array.size() < i) {
        array.addNull();
        reading.sizeLeft -= TreeSize.NODE;
      }
      array.add(part.value(parser, text, reading));
    }
    return reading.maker.finish(array);
  }
}
