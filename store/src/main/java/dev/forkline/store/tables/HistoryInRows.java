package dev.forkline.store.tables;

import dev.forkline.core.codec.Slice;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.ValuePiece;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.store.history.Compressor;
import dev.forkline.store.rocks.Database;
import dev.forkline.store.rocks.Database.Change;
import dev.forkline.store.rocks.Key;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The history of a workflow that began before the fourth format. */
public final class HistoryInRows implements StoredHistory {
  private final Database database;
  private final Key rows;
  private final long startedAt;

  public HistoryInRows(Database database, WorkflowKey workflow, long startedAt) {
    this.database = database;
    this.startedAt = startedAt;
    rows = Keys.history(workflow, startedAt);
  }

  @Override
  public long startedAt() {
    return startedAt;
  }

  @Override
  public <T> @Nullable T get(int slot, Class<T> type) throws RocksDBException {
    return database.get(rows.and(slot), type);
  }

  @Override
  public void eachStep(int from, int to, Consumer<StepRecord> reader) throws RocksDBException {
    long first = Keys.FIRST_STEP_SLOT;
    database.scan(
        rows.and(first + from), rows.and(first + to), to - from, StepRecord.class, reader);
  }

  @Override
  public byte @Nullable [] piece(long value, int number) throws RocksDBException {
    return database.bytes(pieces().and(value).and(number));
  }

  @Override
  public void put(Change change, int slot, Slice record, boolean asItIs) throws RocksDBException {
    change.putBytes(rows.and(slot), Compressor.expand(record));
  }

  @Override
  public void putPiece(Change change, long value, int number, Json whole) throws RocksDBException {
    change.putBytes(pieces().and(value).and(number), ValuePiece.cut(whole, number));
  }

  @Override
  public long bytes() throws RocksDBException {
    return database.bytesUnder(rows);
  }

  @Override
  public void drop(Change change, int steps) throws RocksDBException {
    for (int slot = 0; slot < Keys.FIRST_STEP_SLOT + steps; slot++) {
      change.delete(rows.and(slot));
    }
    change.deleteAll(pieces());
  }

  private Key pieces() {
    return rows.and(Keys.PIECES_SLOT);
  }
}
