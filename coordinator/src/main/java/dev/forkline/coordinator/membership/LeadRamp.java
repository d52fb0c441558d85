package dev.forkline.coordinator.membership;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How fast a node takes on the shards that it is due to lead. A process that has just started needs
 * much more CPU for the same work, until that work has been compiled. So it takes one shard at a
 * time, while it has room, and is not ready until it carries them all.
 */
final class LeadRamp {
  /** A shard's cost takes this long to show. */
  static final long CALM_MILLIS = 1_000;

  /** Before another node may stop, which brings this one some of its shards too. */
  static final long CALM_MILLIS_TO_SETTLE = 2_000;

  /** A node that never has room still takes its share, since the others may have less. */
  static final long MAX_MILLIS_PER_SHARD = 5_000;

  /** Nor does it hold up a rolling restart for ever. */
  static final long MAX_MILLIS_TO_SETTLE = 45_000;

  /** Fewer are no burden even to a cold process. */
  private static final int MANY_WORKFLOWS = 250;

  private static final int NOT_BEGUN = -1;

  private int lacked = NOT_BEGUN;
  private long begunAt;
  private long steppedAt;
  private long calmSince;
  private int turn;
  private volatile boolean settled;

  /**
   * Gives the shard to ask for now, if any. One thread calls it, once the replicas have caught up.
   *
   * @param missing the shards that the node is due to lead, and does not
   */
  @Nullable Integer next(List<Integer> missing, boolean hasRoom, long now) {
    begunAt = lacked == NOT_BEGUN ? now : begunAt;
    calmSince = hasRoom ? calmSince : now;
    if (missing.size() != lacked) {
      lacked = missing.size();
      step(now);
    }
    if ((lacked == 0 && now - calmSince >= CALM_MILLIS_TO_SETTLE)
        || now - begunAt >= MAX_MILLIS_TO_SETTLE) {
      settled = true;
    }
    if (lacked == 0 || (now - calmSince < CALM_MILLIS && now - steppedAt < MAX_MILLIS_PER_SHARD)) {
      return null;
    }
    step(now);
    // In turn, so that a shard that cannot move holds up no other.
    return missing.get(Math.floorMod(turn++, lacked));
  }

  /**
   * Once true, it stays so: a node that meets an overload later is still a sound replica.
   *
   * @param workflows live in all the shards that the node is due to lead
   */
  boolean settles(int workflows) {
    if (workflows < MANY_WORKFLOWS) {
      settled = true;
    }
    return settled;
  }

  private void step(long now) {
    steppedAt = now;
    calmSince = now;
  }
}
