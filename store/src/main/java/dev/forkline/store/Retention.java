package dev.forkline.store;

import java.time.Duration;

/**
 * How much history a node keeps. Live workflows, ids and shared keys count against the budget, but
 * are never dropped to meet it; nor is the history of the last minute.
 *
 * @param history how long an ended workflow keeps its input, steps and output
 * @param diskBudgetBytes for all the node's shards together, which get equal shares
 */
public record Retention(Duration history, long diskBudgetBytes) {
  public static final Retention DEFAULT = new Retention(Duration.ofDays(7), 20L << 30);

  /** How long an id stays taken after its workflow has ended, at the least. */
  public static final Duration ID_WINDOW = Duration.ofHours(24);

  public Retention {
    if (!history.isPositive() || diskBudgetBytes <= 0) {
      throw new IllegalArgumentException("The history and the disk budget must be above zero.");
    }
  }
}
