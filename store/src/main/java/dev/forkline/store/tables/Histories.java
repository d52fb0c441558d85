package dev.forkline.store.tables;

import dev.forkline.core.codec.Slice;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.store.history.Contents;
import dev.forkline.store.listing.Ending;
import dev.forkline.store.listing.Summary;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Finds a workflow's history. */
public final class Histories {
  /** Most are read right after their end, and never again. */
  private static final int MAX_JUST_ENDED = 64;

  private final Tables tables;
  private final SequencedMap<WorkflowKey, StoredHistory> justEnded = new LinkedHashMap<>();

  Histories(Tables tables) {
    this.tables = tables;
  }

  /** One that has expired is null or empty. */
  public @Nullable StoredHistory of(WorkflowKey key) throws RocksDBException {
    StoredHistory known = inHeap(key);
    if (known != null) {
      return known;
    }
    Ending ending = tables.database.get(Keys.id(key), Ending.class);
    return ending == null ? null : of(ending);
  }

  public @Nullable StoredHistory inHeap(WorkflowKey key) {
    Live running = tables.live.get(key);
    if (running != null) {
      return running.history;
    }
    synchronized (this) {
      return justEnded.get(key);
    }
  }

  public @Nullable StoredHistory of(Ending ending) throws RocksDBException {
    Summary queued = tables.database.get(Keys.ending(ending.number()), Summary.class);
    return queued == null ? null : of(queued);
  }

  /** By its row in the queue of endings. */
  public @Nullable StoredHistory of(Summary queued) {
    if (queued.contents() == null) {
      return new HistoryInRows(tables.database, queued.key(), queued.startedAt());
    }
    Slice record = tables.files.read(queued.contents(), new byte[queued.contents().length()]);
    return record == null
        ? null
        : new HistoryInFiles(
            tables, Contents.decode(record.array(), record.offset()), queued.startedAt());
  }

  public synchronized void onEnded(WorkflowKey key, StoredHistory history) {
    justEnded.put(key, history);
    if (justEnded.size() > MAX_JUST_ENDED) {
      justEnded.pollFirstEntry();
    }
  }

  public synchronized void onDropped(WorkflowKey key) {
    justEnded.remove(key);
  }
}
