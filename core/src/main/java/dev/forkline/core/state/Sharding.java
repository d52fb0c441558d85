package dev.forkline.core.state;

/** Maps names to shards. Stored data depends on this function, so it never changes. */
public final class Sharding {
  private Sharding() {}

  /** A shard from 0 to {@code shards - 1}. */
  public static int shardOf(String name, int shards) {
    // The language specification fixes String.hashCode; the multiplication spreads similar names.
    return (int) (((name.hashCode() * 0x9E3779B97F4A7C15L) >>> 33) % shards);
  }
}
