package dev.forkline.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads an answer whose whole tree could take gigabytes. Each step's arguments and output stay text
 * until they are used, and their tree is not kept. So they cannot be changed.
 */
record LargeAnswer(ObjectMapper mapper, byte[] text) {
  static final int MIN_BYTES = 16 << 20;

  /** The state, its list of steps, and a step lie above them. */
  private static final int DEPTH_OF_VALUES = 3;

  JsonNode tree() throws IOException {
    try (JsonParser parser = new ExactNumbers(mapper.createParser(text))) {
      parser.nextToken();
      return value(parser, 0);
    }
  }

  private JsonNode value(JsonParser parser, int depth) throws IOException {
    boolean isObject = parser.hasToken(JsonToken.START_OBJECT);
    if (!isObject && !parser.hasToken(JsonToken.START_ARRAY)) {
      return mapper.readTree(parser);
    }
    if (depth == DEPTH_OF_VALUES) {
      int from = offset(parser);
      var value = new Unread(from, offset(parser.skipChildren()) + 1 - from);
      return isObject
          ? new ObjectNode(mapper.getNodeFactory(), new UnreadMembers(value))
          : new ArrayNode(mapper.getNodeFactory(), new UnreadItems(value));
    }
    ObjectNode object = mapper.createObjectNode();
    ArrayNode array = mapper.createArrayNode();
    while (!parser.nextToken().isStructEnd()) {
      if (isObject) {
        String name = parser.currentName();
        parser.nextToken();
        object.set(name, value(parser, depth + 1));
      } else {
        array.add(value(parser, depth + 1));
      }
    }
    return isObject ? object : array;
  }

  private static int offset(JsonParser parser) {
    return (int) parser.currentTokenLocation().getByteOffset();
  }

  private final class Unread {
    private final int from;
    private final int length;
    private volatile WeakReference<@Nullable JsonNode> latest = new WeakReference<>(null);

    Unread(int from, int length) {
      this.from = from;
      this.length = length;
    }

    JsonNode tree() {
      JsonNode tree = latest.get();
      if (tree == null) {
        try {
          tree = ExactNumbers.read(mapper, text, from, length);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        latest = new WeakReference<>(tree);
      }
      return tree;
    }
  }

  private static final class UnreadMembers extends AbstractMap<String, JsonNode> {
    private final Unread object;

    UnreadMembers(Unread object) {
      this.object = object;
    }

    @Override
    public Set<Map.Entry<String, JsonNode>> entrySet() {
      return Collections.unmodifiableSet(object.tree().properties());
    }

    @Override
    public @Nullable JsonNode get(Object name) {
      return object.tree().get(name.toString());
    }
  }

  private static final class UnreadItems extends AbstractList<JsonNode> {
    private final Unread array;

    UnreadItems(Unread array) {
      this.array = array;
    }

    @Override
    public JsonNode get(int index) {
      return array.tree().required(index);
    }

    @Override
    public int size() {
      return array.tree().size();
    }

    @Override
    public Iterator<JsonNode> iterator() {
      return array.tree().valueStream().iterator();
    }
  }
}
