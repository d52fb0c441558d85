package dev.forkline.core.shard;

/**
 * Which shard a leader leads, out of how many, and in which term.
 *
 * @param clockLeadMillis how far this leader's clock may be ahead of an earlier leader's
 */
public record Seat(int shard, int shards, long term, long clockLeadMillis) {
  /** For leaders that share one clock. */
  public Seat(int shard, int shards, long term) {
    this(shard, shards, term, 0);
  }
}
