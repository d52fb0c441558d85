package dev.forkline.faults.tools;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The state behind the tools: which writes took effect. An operator looks here before resolving.
 */
public final class World {
  /** About twenty minutes at the default rate, far longer than a workflow lives. */
  private static final int MAX_WORKFLOWS = 100_000;

  private final Map<String, Map<String, JsonNode>> effects = new LinkedHashMap<>();
  private final Map<String, JsonNode> byKey = new LinkedHashMap<>();
  private final Map<String, Integer> attempts = new LinkedHashMap<>();

  /** What stands for an item of a write in place of its step. {@code index} is null for no item. */
  public static String nameOf(String step, @Nullable Integer index) {
    return index == null ? step : step + "/" + index;
  }

  /** An item's text ends in its index. */
  public static @Nullable Integer indexIn(JsonNode args) {
    String item = args.path("item").asText();
    return item.isEmpty() ? null : Integer.valueOf(item.substring(item.lastIndexOf('-') + 1));
  }

  /** The reply of the write that a step made, if it took effect. */
  public synchronized Optional<JsonNode> effect(String workflow, String step) {
    return Optional.ofNullable(effects.getOrDefault(workflow, Map.of()).get(step));
  }

  synchronized Optional<JsonNode> effectOfKey(String key) {
    return Optional.ofNullable(byKey.get(key));
  }

  synchronized List<String> stepsApplied(String workflow) {
    return List.copyOf(effects.getOrDefault(workflow, Map.of()).keySet());
  }

  synchronized void apply(String workflow, String step, String key, JsonNode reply) {
    effects.computeIfAbsent(workflow, _ -> new TreeMap<>()).put(step, reply);
    byKey.put(key, reply);
    trim(effects);
    trim(byKey);
  }

  /** Counts a call, and says which of its step's it is, from 1. */
  synchronized int countAttempt(String workflow, String step) {
    int attempt = attempts.merge(workflow + " " + step, 1, Integer::sum);
    trim(attempts);
    return attempt;
  }

  private static void trim(Map<String, ?> map) {
    if (map.size() > MAX_WORKFLOWS) {
      map.remove(map.keySet().iterator().next());
    }
  }
}
