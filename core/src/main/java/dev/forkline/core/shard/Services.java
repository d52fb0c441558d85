package dev.forkline.core.shard;

/** The parts of a leader that its workflows use. */
record Services(Context context, Attempts attempts, Writes writes, Watchers watchers) {}
