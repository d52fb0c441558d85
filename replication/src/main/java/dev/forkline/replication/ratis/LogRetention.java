package dev.forkline.replication.ratis;

import dev.forkline.replication.HostConfig.Tuning;
import dev.forkline.replication.disk.DiskSpace;
import dev.forkline.replication.disk.GroupDir;
import dev.forkline.replication.disk.ReplicaSnapshots;
import dev.forkline.replication.disk.Snapshot;
import java.io.IOException;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Decides how much of its log a replica keeps behind its snapshot. Catching up from the log costs
 * as much as a replica has missed, and from a snapshot as much as the whole history. Followers keep
 * what their leader keeps, since any of them may lead when the absent replica returns.
 */
final class LogRetention {
  /** Ratis has a small record on the heap for each entry. */
  private static final int MAX_SNAPSHOTS_OF_ENTRIES = 8;

  private final GroupDir.Opened files;
  private final DiskSpace room;
  private final Tuning tuning;
  private volatile long heldByAll;
  private long purged = -1;

  LogRetention(GroupDir.Opened files, DiskSpace room, Tuning tuning) {
    this.files = files;
    this.room = room;
    this.tuning = tuning;
  }

  /** The last index that is held by every replica which the log can still serve. */
  long heldByAll() {
    return heldByAll;
  }

  void heldByAll(long index) {
    heldByAll = index;
  }

  /** The log after the snapshot before the latest is always kept for a replica that lacks it. */
  void trim(RaftLog log) throws IOException {
    ReplicaSnapshots snapshots = files.snapshots();
    long previous = snapshots.previousIndex();
    Snapshot latest = snapshots.latest();
    if (latest == null) {
      return;
    }
    long through = Math.min(latest.position().index(), heldByAll);
    if (log.getStartIndex() < previous && through < previous && !isWorthKeeping(log)) {
      through = previous;
    }
    through = snapshots.purgeable(through);
    if (through > purged) {
      // A request names the entry before its first, so the last that a follower holds must stay.
      log.purge(through - 1);
      purged = through;
    }
    if (room.isScarce()) {
      snapshots.dropOld();
    }
  }

  private boolean isWorthKeeping(RaftLog log) throws IOException {
    long entries = log.getNextIndex() - log.getStartIndex();
    return room.hasSpare()
        && isShorter(entries, files.log().bytes(), files.snapshots().bytes(), tuning);
  }

  /** Whether a log is the shorter way to catch up, and small enough for the heap. */
  static boolean isShorter(long entries, long bytes, long snapshotBytes, Tuning tuning) {
    return bytes < snapshotBytes
        && entries < MAX_SNAPSHOTS_OF_ENTRIES * tuning.snapshotEveryEntries();
  }
}
