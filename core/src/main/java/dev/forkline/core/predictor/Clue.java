package dev.forkline.core.predictor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import java.util.List;

/**
 * A value that an answer may depend on, or repeat.
 *
 * @param name starts with {@code args}, {@code input} or {@code steps}
 */
public record Clue(String name, JsonNode value) {
  static final int MAX_CHARS = 200;

  /** A clue of bounded size: a large value is replaced by its hash, which still tells it apart. */
  public static Clue of(String name, JsonNode value) {
    boolean large =
        value.isContainerNode() || (value.isTextual() && value.textValue().length() > MAX_CHARS);
    return new Clue(name, large ? IntNode.valueOf(value.hashCode()) : value);
  }

  /** A clue for each of an object's first fields, and for those of the objects inside it. */
  public static List<Clue> fieldsOf(String name, JsonNode object) {
    return new ClueNames(name).fieldsOf(object);
  }

  /** Whether a clue of this name is an earlier output, and so may become known later. */
  static boolean isOutput(String name) {
    return name.startsWith("steps.");
  }

  static boolean isArgument(String name) {
    return name.startsWith("args");
  }

  /** The same on every node and after a restart, since the language fixes how strings hash. */
  long key() {
    long bits = (((long) name.hashCode() << 32) + value.hashCode()) * 0x9E3779B97F4A7C15L;
    return (bits ^ (bits >>> 29)) * 0xBF58476D1CE4E5B9L;
  }
}
