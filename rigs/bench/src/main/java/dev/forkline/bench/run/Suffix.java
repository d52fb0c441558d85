package dev.forkline.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.bench.workload.Documents;

/** What ends the names of a lane's tools and runbooks, so that lanes can share a namespace. */
record Suffix(String text) {
  static final Suffix NONE = new Suffix("");

  String after(String name) {
    return name + text;
  }

  /** A copy of a tool or a runbook, in which it and every tool that it names have the suffix. */
  JsonNode in(Object definition) {
    ObjectNode copy = Documents.JSON.valueToTree(definition);
    rename(copy, "name");
    rename(copy.path("settle"), "tool");
    if (copy.get("affects") instanceof ArrayNode tools) {
      var renamed = copy.putArray("affects");
      tools.forEach(tool -> renamed.add(after(tool.asText())));
    }
    copy.path("steps").forEach(this::renameTools);
    return copy;
  }

  private void renameTools(JsonNode step) {
    rename(step, "tool");
    rename(step.path("hint"), "tool");
    step.path("together").forEach(this::renameTools);
  }

  private void rename(JsonNode node, String field) {
    if (node instanceof ObjectNode object && object.has(field)) {
      object.put(field, after(object.path(field).asText()));
    }
  }
}
