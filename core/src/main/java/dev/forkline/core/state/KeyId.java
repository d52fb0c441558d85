package dev.forkline.core.state;

/** Names a shared idempotency key. {@code digest} is the hash of the key's text. */
public record KeyId(String namespace, String tool, String digest) {
  /** The shard that guards this key. */
  public int shard(int shards) {
    return Sharding.shardOf(digest, shards);
  }
}
