package dev.forkline.core.state;

/** Names one attempt at one call. A term has one leader, so no two attempts share a name. */
public record CallId(int shard, long term, long number) {}
