package dev.forkline.core.shard;

/**
 * Which shard a leader leads, out of how many, and in which term.
 *
 * @param skewMillis how far this leader's clock may be from that of any other
 */
public record ShardTerm(int shard, int shards, long term, long skewMillis) {
  /** For leaders that share one clock. */
  public ShardTerm(int shard, int shards, long term) {
    this(shard, shards, term, 0);
  }
}
