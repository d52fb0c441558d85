package dev.forkline.core.room;

/**
 * One shard's part of a share for what every replica holds, and not only the leader. A node holds
 * about {@code replicas} shards for each that it leads, so each byte counts that many times.
 */
public record ShardShare(MemoryShare ofNode, int shards, int replicas) implements MemoryShare {
  @Override
  public long limitBytes() {
    return ofNode.limitBytes() / shards;
  }

  @Override
  public long capacityBytes() {
    return ofNode.capacityBytes() / shards;
  }

  @Override
  public long usedBytes() {
    return ofNode.usedBytes() / shards;
  }

  @Override
  public void add(long bytes) {
    ofNode.add(bytes * replicas);
  }

  @Override
  public void remind(Runnable retry) {
    ofNode.remind(retry);
  }
}
