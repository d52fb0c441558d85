package dev.forkline.store.tables;

import dev.forkline.core.codec.Slice;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.store.rocks.Database.Change;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * One workflow's submission, steps, last progress and large values, in the slots of {@link Keys}.
 * They stay in the place where the workflow began.
 */
public sealed interface StoredHistory permits HistoryInFiles, HistoryInRows {
  /** Tells it from other workflows that have had its id. */
  long startedAt();

  <T> @Nullable T get(int slot, Class<T> type) throws RocksDBException;

  void eachStep(int from, int to, Consumer<StepRecord> reader) throws RocksDBException;

  byte @Nullable [] piece(long value, int number) throws RocksDBException;

  /** {@code asItIs} says that its leader has compressed the record, if that was worth it. */
  void put(Change change, int slot, Slice record, boolean asItIs) throws RocksDBException;

  /** Stores that piece of a whole value. */
  void putPiece(Change change, long value, int number, Json whole) throws RocksDBException;

  /** No less than it takes on the disk. */
  long bytes() throws RocksDBException;

  void drop(Change change, int steps) throws RocksDBException;
}
