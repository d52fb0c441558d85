package dev.forkline.core.predictor;

import dev.forkline.runbook.Json;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts a step's views for the same arguments, and backs off to the step alone. */
public final class Tables {
  private static final int MAX_TABLES = 50_000;
  private static final int MAX_VIEWS = 4;
  private static final int MAX_VIEW_BYTES = 512;
  private static final double DECAY = 0.95;
  private static final double UNSEEN_WEIGHT = 0.5;

  /** A likely view. */
  public record Guess(Json view, double odds) {}

  private static final class Table {
    final Map<Json, Double> weights = new LinkedHashMap<>();
    double total;
  }

  private final LinkedHashMap<String, Table> tables = new LinkedHashMap<>(16, 0.75f, true);

  /** The likeliest view; null if the step has never been seen. */
  public synchronized @Nullable Guess guess(String step, Json args) {
    Table table = tables.getOrDefault(step + args.digest(), tables.get(step));
    if (table == null) {
      return null;
    }
    var best = table.weights.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow();
    return new Guess(best.getKey(), best.getValue() / (table.total + UNSEEN_WEIGHT));
  }

  /** Counts a real result. */
  public synchronized void learn(String step, Json args, Json view) {
    if (view.size() <= MAX_VIEW_BYTES) {
      count(step, view);
      count(step + args.digest(), view);
    }
  }

  private void count(String key, Json view) {
    Table table = tables.computeIfAbsent(key, _ -> new Table());
    table.total = table.total * DECAY + 1;
    table.weights.replaceAll((_, weight) -> weight * DECAY);
    if (table.weights.size() == MAX_VIEWS && !table.weights.containsKey(view)) {
      var least = table.weights.entrySet().stream().min(Map.Entry.comparingByValue()).orElseThrow();
      table.weights.remove(least.getKey());
    }
    table.weights.merge(view, 1.0, Double::sum);
    if (tables.size() > MAX_TABLES) {
      tables.pollFirstEntry();
    }
  }
}
