package dev.forkline.core.shard.term;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.Masks;
import dev.forkline.runbook.json.TreeMaker;
import dev.forkline.runbook.json.TreePacker;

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
    JsonNode view = value.view();
    JsonNode spelt =
        value.isPackedInView()
            ? TreePacker.make(maker -> normalised(view, maker))
            : normalised(view, TreeMaker.PLAIN);
    return Json.of(spelt).digest();
  }

  private static JsonNode normalised(JsonNode node, TreeMaker maker) {
    JsonNodeFactory make = JsonNodeFactory.instance;
    if (node.isNumber()) {
      return make.textNode("number " + node.decimalValue().stripTrailingZeros());
    }
    if (node.isTextual()) {
      return make.textNode("text " + node.textValue());
    }
    if (node.isArray()) {
      var items = maker.newList();
      node.forEach(item -> items.add(normalised(item, maker)));
      return maker.finish(items);
    }
    if (node.isObject()) {
      var members = make.objectNode();
      node.forEachEntry((key, member) -> members.set(key, normalised(member, maker)));
      return maker.finish(
          node instanceof Masks.Keyed ? new Masks.Keyed(members, Masks.keysOf(node)) : members);
    }
    return node;
  }
}
