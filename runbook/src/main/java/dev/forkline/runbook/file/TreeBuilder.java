package dev.forkline.runbook.file;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers a parser's tokens into trees, within the limits. YAML and JSON share it. */
final class TreeBuilder {
  /** An object or a list that is still open. */
  private static final class Open {
    final JsonNode node;
    final int line;
    final long sizeBefore;
    final Map<String, Integer> lines = new HashMap<>();
    @Nullable String key;

    Open(JsonNode node, int line, long sizeBefore) {
      this.node = node;
      this.line = line;
      this.sizeBefore = sizeBefore;
    }

    String place() {
      return node.isArray() ? Integer.toString(node.size()) : Objects.toString(key, "");
    }
  }

  /** A finished value, and about how many bytes it takes as JSON with its aliases expanded. */
  record Sized(JsonNode node, long size) {}

  private final List<Tree> trees = new ArrayList<>();
  private final Deque<Open> open = new ArrayDeque<>();
  private final IdentityHashMap<JsonNode, Map<String, Integer>> lines = new IdentityHashMap<>();
  private final List<Tree.Slip> slips = new ArrayList<>();
  private final int maxWrittenBytes;
  private long size;
  private long aliased;

  /** {@code maxWrittenBytes} leaves aliases out, since they share their nodes. */
  TreeBuilder(int maxWrittenBytes) {
    this.maxWrittenBytes = maxWrittenBytes;
  }

  /** The values finished so far. */
  List<Tree> trees() {
    return trees;
  }

  boolean expectsKey() {
    return !open.isEmpty() && open.getLast().node.isObject() && open.getLast().key == null;
  }

  /** Where the next value will go. */
  JsonPointer pointer() {
    JsonPointer pointer = JsonPointer.empty();
    for (Open each : open) {
      pointer = pointer.appendProperty(each.place());
    }
    return pointer;
  }

  void slip(int line, String cause, String fix) {
    if (slips.size() < Limits.MAX_PROBLEMS) {
      slips.add(new Tree.Slip(pointer(), line, cause, fix));
    }
  }

  void start(boolean object, int line) {
    if (open.size() == Limits.MAX_JSON_DEPTH) {
      throw new UnreadableException(
          line,
          "this is nested more than " + Limits.MAX_JSON_DEPTH + " levels deep.",
          "Flatten it.");
    }
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    open.addLast(new Open(object ? nodes.objectNode() : nodes.arrayNode(), line, size));
    grow(2, line);
  }

  void key(String key, int line) {
    Open object = open.getLast();
    object.key = key;
    grow(key.length() + 3, line);
    Integer first = object.lines.put(key, line);
    if (first != null) {
      slip(
          line,
          "duplicate key " + TextNode.valueOf(key) + ", first given on line " + first + ".",
          open.size() == 1 && key.equals("kind")
              ? "Put a line of --- between documents."
              : "Remove one of them.");
    }
  }

  Sized scalar(JsonNode node, int line) {
    var scalar = new Sized(node, node.asText().length() + 1);
    grow(scalar.size(), line);
    attach(node, line);
    return scalar;
  }

  void add(Sized value, int line) {
    aliased += value.size();
    grow(value.size(), line);
    attach(value.node(), line);
  }

  Sized end() {
    Open done = open.removeLast();
    lines.put(done.node, done.lines);
    attach(done.node, done.line);
    return new Sized(done.node, size - done.sizeBefore);
  }

  private void attach(JsonNode value, int line) {
    Open parent = open.peekLast();
    if (parent == null) {
      if (trees.size() == Limits.MAX_DOCUMENTS_PER_FILE) {
        throw new UnreadableException(
            line,
            "the file has more than " + Limits.MAX_DOCUMENTS_PER_FILE + " documents.",
            "Split it.");
      }
      trees.add(new Tree(value, line, lines, List.copyOf(slips)));
      slips.clear();
    } else if (parent.node instanceof ArrayNode array) {
      parent.lines.put(parent.place(), line);
      array.add(value);
    } else {
      ((ObjectNode) parent.node).set(parent.place(), value);
      parent.key = null;
    }
  }

  /**
   * Aliases share their nodes, so this count is what stops a small file from growing without end.
   */
  private void grow(long bytes, int line) {
    size += bytes;
    if (size > Limits.MAX_FILE_BYTES) {
      throw new UnreadableException(
          line,
          "with its aliases expanded, the file passes the limit of "
              + Limits.MAX_FILE_BYTES
              + " bytes.",
          "Use fewer aliases, or split it.");
    }
    if (size - aliased > maxWrittenBytes) {
      throw new UnreadableException(
          line,
          "this document is larger than the limit of " + maxWrittenBytes + " bytes.",
          "Make it smaller.");
    }
  }
}
