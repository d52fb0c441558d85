package dev.forkline.store.tables;

import dev.forkline.store.rocks.Family;
import dev.forkline.store.rocks.Key;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.RocksDBException;

/**
 * Frees the database's deleted blobs by copying the others out of their files, as far as the {@link
 * CopyRoom} allows. Those that must wait do not count against the budget.
 */
public final class DeadBlobs {
  private final Tables tables;
  private final Set<Family> waiting = ConcurrentHashMap.newKeySet();

  DeadBlobs(Tables tables) {
    this.tables = tables;
  }

  /** Leaves them if they come to no more than {@code worthBytes}. */
  public void free(Key from, Key to, long worthBytes, CopyRoom room) throws RocksDBException {
    Family family = from.family();
    if (tables.database.deadBlobBytes(family) <= worthBytes || rewrite(from, to, room)) {
      waiting.remove(family);
    } else {
      waiting.add(family);
    }
  }

  /** Returns false if there is no room for that. */
  public boolean rewrite(Key from, Key to, CopyRoom room) throws RocksDBException {
    long dead = tables.database.deadBlobBytes(from.family());
    long kept = tables.database.blobBytes(from.family()) - dead;
    if (!room.allows(kept, dead)) {
      return false;
    }
    tables.files.leaveToSnapshot(kept, dead);
    tables.database.rewrite(from, to);
    tables.dropped.set(true);
    return true;
  }

  long waitingBytes() throws RocksDBException {
    long bytes = 0;
    for (Family family : waiting) {
      bytes += tables.database.deadBlobBytes(family);
    }
    return bytes;
  }
}
