package dev.forkline.core.guard;

import dev.forkline.core.port.Catalog.Guessing;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.IntSupplier;

/** A tool's waste budgets: the default one, and one for each ratio that an operator has set. */
final class WasteBudgets {
  private static final int MAX_RATIOS = 64;

  private final WasteBudget byDefault;
  private final SequencedMap<Double, WasteBudget> byRatio = new LinkedHashMap<>(2, 0.75f, true);

  WasteBudgets(IntSupplier coordinators) {
    byDefault = WasteBudget.byDefault(coordinators);
  }

  /** A runbook with a small budget must not spend what those with a large one have earned. */
  WasteBudget budget(Guessing guessing) {
    Double ratio = guessing.budget();
    if (ratio == null) {
      return byDefault;
    }
    if (byRatio.size() > MAX_RATIOS) {
      byRatio.pollFirstEntry();
    }
    return byRatio.computeIfAbsent(ratio, WasteBudget::of);
  }
}
