package dev.forkline.core.shard.term;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.runbook.Json;

/** Names things by their content. */
public final class Digests {
  private Digests() {}

  public static String of(String... parts) {
    var list = JsonNodeFactory.instance.arrayNode();
    for (String part : parts) {
      list.add(part);
    }
    return Json.of(list).digest();
  }

  /** The same for equal JSON values, however they are spelled: 1.0 is 1. */
  public static String ofValue(Json value) {
    return Json.of(normalised(value.tree())).digest();
  }

  private static JsonNode normalised(JsonNode node) {
    JsonNodeFactory make = JsonNodeFactory.instance;
    if (node.isNumber()) {
      return make.textNode("number " + node.decimalValue().stripTrailingZeros());
    }
    if (node.isTextual()) {
      return make.textNode("text " + node.textValue());
    }
    if (node.isArray()) {
      return make.arrayNode().addAll(node.valueStream().map(Digests::normalised).toList());
    }
    if (node.isObject()) {
      node.properties().forEach(field -> field.setValue(normalised(field.getValue())));
    }
    return node;
  }
}
