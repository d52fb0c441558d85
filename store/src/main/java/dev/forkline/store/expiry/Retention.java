package dev.forkline.store.expiry;

import java.time.Duration;
import java.util.Collection;

/**
 * How much history a node keeps. Live workflows, ids and shared keys count against the budget, but
 * are never dropped to meet it; nor is the history of the last minute.
 *
 * @param history how long an ended workflow keeps its input, steps and output
 * @param diskBudgetBytes for all the node's shards together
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

  /**
   * The size to which the largest of these shards must shrink for all to fit. The others keep what
   * they have, and there is no bound while all fit as they are.
   */
  public long mostForOneShard(Collection<Long> sizes) {
    long room = diskBudgetBytes;
    int left = sizes.size();
    for (long size : sizes.stream().sorted().toList()) {
      if (size > room / left) {
        return room / left;
      }
      room -= size;
      left--;
    }
    return Long.MAX_VALUE;
  }
}
