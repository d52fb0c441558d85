package dev.forkline.core.shard;

/** What a leader holds in memory. Every count returns to zero when its work is over. */
public record Census(
    int workflows, int calls, int openAttempts, int writes, int openKeys, int watchers) {}
