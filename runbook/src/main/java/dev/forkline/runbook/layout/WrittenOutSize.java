package dev.forkline.runbook.layout;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.document.Includes;
import java.util.IdentityHashMap;
import java.util.function.ToLongFunction;

/** Measures a runbook as it will be once its blocks are written out, without doing that. */
final class WrittenOutSize {
  /** Far past every limit, and safe to multiply by a number of rounds. */
  private static final long MOST = 1L << 48;

  private final ToLongFunction<JsonNode> weight;
  private final IdentityHashMap<JsonNode, Long> ofRunbooks = new IdentityHashMap<>();

  private WrittenOutSize(ToLongFunction<JsonNode> weight) {
    this.weight = weight;
  }

  /**
   * {@code weight} gets each step or group, and each include, round and runbook less what it holds.
   */
  static long of(JsonNode runbook, ToLongFunction<JsonNode> weight) {
    return new WrittenOutSize(weight).ofRunbook(runbook);
  }

  static boolean hasBlocks(JsonNode runbook) {
    return runbook.path("steps").valueStream().anyMatch(WrittenOutSize::isBlock);
  }

  static boolean isBlock(JsonNode entry) {
    return entry.has("include") || entry.has("repeat");
  }

  private long ofRunbook(JsonNode runbook) {
    Long known = ofRunbooks.get(runbook);
    if (known == null) {
      known = ofHead(runbook) + ofSteps(runbook, runbook);
      ofRunbooks.put(runbook, known);
    }
    return known;
  }

  private long ofSteps(JsonNode holder, JsonNode runbook) {
    long sum = 0;
    for (JsonNode entry : holder.path("steps")) {
      sum = Math.min(MOST, sum + ofEntry(entry, runbook));
    }
    return sum;
  }

  private long ofEntry(JsonNode entry, JsonNode runbook) {
    if (entry.has("include")) {
      return ofHead(entry)
          + ofRunbook(runbook.path(Includes.FIELD).path(entry.get("include").asText()));
    }
    return entry.has("repeat")
        ? Math.clamp(entry.get("repeat").asLong(), 1, Limits.MAX_STEPS)
            * (ofHead(entry) + ofSteps(entry, runbook))
        : weight.applyAsLong(entry);
  }

  private long ofHead(JsonNode holder) {
    ObjectNode head = JsonNodeFactory.instance.objectNode();
    holder.forEachEntry(head::set);
    head.putArray("steps");
    return weight.applyAsLong(head.without(Includes.FIELD));
  }
}
