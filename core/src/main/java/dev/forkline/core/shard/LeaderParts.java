package dev.forkline.core.shard;

/** The parts of a leader that its workflows use. */
record LeaderParts(Context context, OpenReadAttempts attempts, Writes writes, Watchers watchers) {}
