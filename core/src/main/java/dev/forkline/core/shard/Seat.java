package dev.forkline.core.shard;

/** Which shard a leader leads, out of how many, and in which term. */
public record Seat(int shard, int shards, long term) {}
