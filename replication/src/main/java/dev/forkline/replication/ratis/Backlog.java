package dev.forkline.replication.ratis;

import dev.forkline.replication.HostConfig.Tuning;

/**
 * The size of a log that a leader would keep for a follower that is away. Catching up from the log
 * costs as much as the follower has missed, and from a snapshot as much as the whole history.
 */
record Backlog(long entries, long bytes) {
  /** Ratis has a small record on the heap for each entry. */
  private static final int MAX_SNAPSHOTS_OF_ENTRIES = 8;

  /** The node's other leaders are probably keeping as much, for the same follower. */
  private static final int MIN_FREE_TIMES_OWN_SIZE = 16;

  boolean isWorthKeeping(long snapshotBytes, long freeBytes, Tuning tuning) {
    return bytes < snapshotBytes
        && entries < MAX_SNAPSHOTS_OF_ENTRIES * tuning.snapshotEveryEntries()
        && bytes < freeBytes / MIN_FREE_TIMES_OWN_SIZE;
  }
}
