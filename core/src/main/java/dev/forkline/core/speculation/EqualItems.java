package dev.forkline.core.speculation;

import dev.forkline.runbook.Json;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells apart the items of one list that have the same arguments, so that each has its own call.
 */
public final class EqualItems {
  private final Map<Json, Integer> seen = new HashMap<>();

  /** How many earlier items had these arguments. Ask once for each item, in order. */
  public int before(Json args) {
    return seen.merge(args, 1, Integer::sum) - 1;
  }
}
