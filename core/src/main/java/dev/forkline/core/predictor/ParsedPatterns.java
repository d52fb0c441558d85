package dev.forkline.core.predictor;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.TreeSize;
import java.util.HashMap;
import java.util.Map;

/**
 * The patterns that one topic has lately been guessed by, as trees, so that a guess parses none.
 */
final class ParsedPatterns {
  /** About the heap that a tree takes for each unit of its {@link TreeSize}. */
  private static final int BYTES_PER_SIZE = 10;

  /** {@code echoes} says whether it has places for clues. */
  record Parsed(JsonNode tree, boolean echoes, int bytes) {}

  private final Map<Integer, Parsed> byMeaning = new HashMap<>();
  private long bytes;

  Parsed of(AnswerCounts.Entry entry, long maxBytes) {
    Parsed known = byMeaning.get(entry.meaning());
    return known != null ? known : keep(entry.meaning(), entry.pattern().tree(), maxBytes);
  }

  /** A later pattern takes the place of any with the same meaning. */
  void renew(int meaning, Json pattern, long maxBytes) {
    Parsed old = byMeaning.remove(meaning);
    if (old != null) {
      bytes -= old.bytes();
      keep(meaning, pattern.tree(), maxBytes);
    }
  }

  private Parsed keep(int meaning, JsonNode tree, long maxBytes) {
    int size = Integer.MAX_VALUE - TreeSize.roomAfter(tree, Integer.MAX_VALUE);
    var parsed = new Parsed(tree, CluePatterns.areIn(tree), BYTES_PER_SIZE * size);
    if (bytes + parsed.bytes() > maxBytes) {
      clear();
    }
    if (parsed.bytes() <= maxBytes) {
      byMeaning.put(meaning, parsed);
      bytes += parsed.bytes();
    }
    return parsed;
  }

  void clear() {
    byMeaning.clear();
    bytes = 0;
  }
}
