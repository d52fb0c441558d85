package dev.forkline.runbook.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;

/**
 * Takes a tree from its leaves up. Unless it is a {@link TreePacker}, the nodes stay as they are.
 */
public interface TreeMaker {
  TreeMaker PLAIN = new TreeMaker() {};

  /** It can only be added to, at its end. */
  default ArrayNode newList() {
    return JsonNodeFactory.instance.arrayNode();
  }

  /** What stands for a list or an object that has all its parts. */
  default JsonNode finish(JsonNode container) {
    return container;
  }
}
