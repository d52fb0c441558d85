package dev.forkline.store.tables;

import dev.forkline.core.codec.Slice;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.Scratch;
import dev.forkline.store.history.Compressor;
import dev.forkline.store.history.Contents;
import dev.forkline.store.history.Extent;
import dev.forkline.store.history.HistoryFiles;
import dev.forkline.store.rocks.Database.Change;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The history of a workflow that began in the fourth format or later. */
public final class HistoryInFiles implements StoredHistory {
  private static final Scratch STORED = new Scratch();

  private final HistoryFiles files;
  private final Contents contents;
  private final long startedAt;

  /**
   * False only for one that this store has seen since it began. That spares its answers a search.
   */
  public volatile boolean mayHavePostscripts = true;

  HistoryInFiles(Tables tables, Contents contents, long startedAt) {
    files = tables.files;
    this.contents = contents;
    this.startedAt = startedAt;
  }

  public static HistoryInFiles begin(Tables tables, long startedAt) {
    var empty = new HistoryInFiles(tables, new Contents(), startedAt);
    empty.mayHavePostscripts = false;
    return empty;
  }

  public Contents contents() {
    return contents;
  }

  @Override
  public long startedAt() {
    return startedAt;
  }

  @Override
  public <T> @Nullable T get(int slot, Class<T> type) {
    Slice record = read(contents.slot(slot));
    return record == null ? null : Compressor.decode(record, type);
  }

  @Override
  public void eachStep(int from, int to, Consumer<StepRecord> reader) {
    for (int index = from; index < to; index++) {
      StepRecord step = get(Keys.FIRST_STEP_SLOT + index, StepRecord.class);
      if (step == null) {
        return;
      }
      reader.accept(step);
    }
  }

  @Override
  public byte @Nullable [] piece(long value, int number) {
    Slice record = read(contents.piece(value, number));
    return record == null ? null : Compressor.expand(record);
  }

  private @Nullable Slice read(@Nullable Extent extent) {
    return extent == null ? null : files.read(extent, STORED.atLeast(extent.length()));
  }

  @Override
  public void put(Change change, int slot, Slice record, boolean asItIs) {
    contents.put(slot, files.append(asItIs ? record : Compressor.compress(record)));
  }

  @Override
  public void putPiece(Change change, long value, int number, Json whole) {
    Extent extent = files.append(Compressor.piece(whole, number));
    contents.putPiece(value, number, extent);
  }

  @Override
  public long bytes() {
    return contents.all().stream().mapToLong(Extent::length).sum();
  }

  @Override
  public void drop(Change change, int steps) {
    contents.all().forEach(files::release);
  }
}
