package dev.forkline.api.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.KeyOrder;
import dev.forkline.runbook.json.JsonText;
import dev.forkline.runbook.layout.TreeCost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;

/** Makes the tree of a JSON body, once it has seen that the tree will be within the limits. */
final class BodyTree {
  /**
   * The one field of a body that may be large. It is kept as text.
   *
   * @param named whether its own keys are names, whose order means nothing
   */
  record Value(String name, int maxBytes, boolean named) {
    static final Value NONE = new Value("", ApiLimits.MAX_SMALL_BODY_BYTES, false);

    Json of(JsonNode tree) {
      try {
        return named ? KeyOrder.ofNamed(tree, maxBytes) : Json.inOrder(tree, maxBytes);
      } catch (IllegalArgumentException e) {
        throw tooLarge();
      }
    }

    private ProblemException tooLarge() {
      return new ProblemException(
          413, "\"%s\" may have at most %d bytes as JSON.".formatted(name, maxBytes));
    }
  }

  /** Users choose the keys, so no table keeps them. */
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNameLength(ApiLimits.MAX_LARGE_BODY_BYTES).build())
          .build();

  private BodyTree() {}

  /** An empty body counts as an empty object. {@code room} throws if a tree does not fit. */
  static ObjectNode of(byte[] body, Value large, LongConsumer room) {
    return body.length == 0
        ? JsonNodeFactory.instance.objectNode()
        : ParsingTurns.take(body, () -> parse(body, large, room));
  }

  /** A body that is any one value. An empty one counts as null. */
  static Json valueOf(byte[] body, int maxBytes, LongConsumer room) {
    var limit = new Value("body", maxBytes, false);
    Json text = body.length == 0 ? Json.NULL : text(body);
    if (text.size() > maxBytes) {
      throw limit.tooLarge();
    }
    room.accept(2 * TreeCost.ofJson(text.bytes())); // Its digest takes a second tree.
    return limit.of(text.tree());
  }

  private static Json text(byte[] body) {
    try {
      return Json.parse(body);
    } catch (IllegalArgumentException e) {
      throw ProblemException.invalid("The body cannot be read: " + e.getMessage());
    }
  }

  private static ObjectNode parse(byte[] body, Value large, LongConsumer room) {
    Json text = text(body);
    if (text.bytes()[0] != '{') {
      throw ProblemException.invalid("The body must be a JSON object.");
    }
    if (text.size() > ApiLimits.MAX_SMALL_BODY_BYTES) {
      measure(text, large);
    }
    room.accept(TreeCost.ofJson(text.bytes()));
    refuseRepeatedFields(text, large);
    var tree = (ObjectNode) text.tree();
    if (tree.hasNonNull(large.name())) {
      tree.putPOJO(large.name(), large.of(tree.get(large.name())));
    }
    return tree;
  }

  /** A value that is passed on, such as a tool's reply, is read as any reply is. */
  private static void refuseRepeatedFields(Json body, Value large) {
    try (JsonParser parser = JsonText.parser(body.bytes())) {
      var open = new ArrayDeque<Set<String>>();
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token.isStructEnd()) {
          open.pop();
        } else if (token.isStructStart() && isPassedOn(parser, open.size(), large)) {
          parser.skipChildren();
        } else if (token.isStructStart()) {
          open.push(new HashSet<>());
        } else if (token == JsonToken.FIELD_NAME && !open.getFirst().add(parser.currentName())) {
          throw RequestFields.ofBody(JsonNodeFactory.instance.objectNode())
              .wrong(parser.currentName(), "is given twice");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isPassedOn(JsonParser parser, int depth, Value large) {
    return depth == (large.named() ? 2 : 1)
        && parser.getParsingContext().pathAsPointer().matchesProperty(large.name());
  }

  private static void measure(Json body, Value large) {
    long inValue = 0;
    long elsewhere = 0;
    try (JsonParser parser = PARSERS.createParser(body.bytes())) {
      parser.nextToken();
      for (String name; (name = parser.nextFieldName()) != null; ) {
        if (name.equals(large.name())) {
          inValue += leastBytesOfNext(parser);
        } else {
          elsewhere += name.length() + 3 + leastBytesOfNext(parser);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (inValue > large.maxBytes()) {
      throw large.tooLarge();
    }
    if (elsewhere > ApiLimits.MAX_SMALL_BODY_BYTES) {
      throw new ProblemException(
          413,
          "Apart from \"%s\", the body may have at most %d bytes."
              .formatted(large.name(), ApiLimits.MAX_SMALL_BODY_BYTES));
    }
  }

  /** Never more than its canonical text has, however it was written. */
  private static long leastBytesOfNext(JsonParser parser) throws IOException {
    long bytes = 0;
    int depth = 0;
    do {
      JsonToken token = parser.nextToken();
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      bytes +=
          switch (token) {
            case FIELD_NAME -> parser.currentName().length() + 3;
            case VALUE_STRING -> parser.getTextLength() + 2;
            default -> 1;
          };
    } while (depth > 0);
    return bytes;
  }
}
