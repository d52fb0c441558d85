package dev.forkline.cli.terminal;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.stream.Collectors;

/** Pools as a table shows them. */
public final class PoolRows {
  private PoolRows() {}

  /** The same pools, with each one's workers as a line of text. */
  public static ArrayNode of(JsonNode pools) {
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    pools.forEach(pool -> rows.add(pool.<ObjectNode>deepCopy().put("workers", workers(pool))));
    return rows;
  }

  private static String workers(JsonNode pool) {
    return pool.path("workers").isEmpty()
        ? "none"
        : pool.path("workers")
            .valueStream()
            .map(
                it ->
                    it.path("id").asText() + (it.path("draining").asBoolean() ? " (draining)" : ""))
            .collect(Collectors.joining(", "));
  }
}
