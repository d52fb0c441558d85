package dev.forkline.core.speculation;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Invocation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells apart the items of one list that have the same arguments, so that each has its own call.
 */
public final class EqualItems {
  private final Map<Json, Integer> seen = new HashMap<>();

  /** For each item, how many earlier ones have its arguments. */
  public static int[] before(List<Invocation> items) {
    var repeats = new int[items.size()];
    if (repeats.length > 1) {
      var equal = new EqualItems();
      Arrays.setAll(repeats, item -> equal.before(items.get(item).args()));
    }
    return repeats;
  }

  /** How many earlier items had these arguments. Ask once for each item, in order. */
  public int before(Json args) {
    return seen.merge(args, 1, Integer::sum) - 1;
  }
}
