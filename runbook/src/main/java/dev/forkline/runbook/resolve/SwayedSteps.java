package dev.forkline.runbook.resolve;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.model.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The later steps that an output on trial skips, or gives their items. Their own outputs are known
 * in outline, with {@link OpenArgs#GAP} for each reply.
 */
final class SwayedSteps {
  private final Map<String, JsonNode> outlines = new HashMap<>();

  void skip(Step step) {
    outlines.put(step.id(), NullNode.getInstance());
  }

  /** Returns the outline of a step that is sure to have a row for each of these. */
  JsonNode list(Step step, JsonNode items) {
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    for (JsonNode item : items) {
      rows.add(step.continuesPerItem() ? row(rows.size(), item) : OpenArgs.GAP);
    }
    outlines.put(step.id(), rows);
    return rows;
  }

  /** As {@code ItemRows} makes it. */
  private static JsonNode row(int index, JsonNode item) {
    var row = JsonNodeFactory.instance.objectNode().put("index", index);
    row.set("item", item);
    List.of("status", "output", "error").forEach(key -> row.set(key, OpenArgs.GAP));
    return row;
  }

  boolean isReadBy(AccessPath access) {
    return outlineOf(access) != null;
  }

  /** Whether it reads a reply that is yet to come, or something that holds one. */
  boolean reachesGap(AccessPath access) {
    if (access.member() == null) {
      return outlines.values().stream().anyMatch(it -> !it.isEmpty());
    }
    JsonNode outline = outlineOf(access);
    List<AccessPath.Hop> hops = access.hops().subList(1, access.hops().size());
    return outline != null
        && (!hops.isEmpty() || access.purpose() == AccessPath.Purpose.VALUE)
        && OpenArgs.reachesGap(new AccessPath(access.variable(), hops, access.purpose()), outline);
  }

  /** The rows of a list that is read whole. Otherwise empty. */
  List<JsonNode> rows(AccessPath access) {
    JsonNode outline = outlineOf(access);
    return outline != null && access.hops().size() == 1 && reachesGap(access)
        ? outline.valueStream().toList()
        : List.of();
  }

  private @Nullable JsonNode outlineOf(AccessPath access) {
    return access.variable() == Variable.STEPS ? outlines.get(access.member()) : null;
  }
}
