package dev.forkline.store;

import dev.forkline.core.state.StepRecord;
import dev.forkline.store.Database.Change;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The history of a workflow that began in the fourth format or later. */
final class HistoryInFiles implements StoredHistory {
  private final HistoryFiles files;
  private final Compressor compressor;
  private final Contents contents;
  private final long startedAt;

  HistoryInFiles(Tables tables, Contents contents, long startedAt) {
    files = tables.files;
    compressor = tables.compressor;
    this.contents = contents;
    this.startedAt = startedAt;
  }

  Contents contents() {
    return contents;
  }

  @Override
  public long startedAt() {
    return startedAt;
  }

  @Override
  public <T> @Nullable T get(int slot, Class<T> type) {
    byte[] record = read(contents.slot(slot));
    return record == null ? null : Compressor.decode(record, RecordHeader.BYTES, type);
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
    byte[] record = read(contents.piece(value, number));
    return record == null ? null : Compressor.expand(record, RecordHeader.BYTES);
  }

  private byte @Nullable [] read(@Nullable Extent extent) {
    return extent == null ? null : files.read(extent);
  }

  @Override
  public void put(Change change, int slot, byte[] record, boolean asItIs) {
    contents.put(slot, append(asItIs ? record : compressor.compress(record), contents.slot(slot)));
  }

  @Override
  public void putPiece(Change change, long value, int number, byte[] text) {
    Extent extent = append(compressor.compress(text), contents.piece(value, number));
    contents.putPiece(value, number, extent);
  }

  private Extent append(byte[] record, @Nullable Extent replaced) {
    Extent extent = files.append(record);
    if (replaced != null) {
      files.flush(); // A reader must find the one or the other.
    }
    return extent;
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
