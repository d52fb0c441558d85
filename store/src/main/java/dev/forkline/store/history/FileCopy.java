package dev.forkline.store.history;

import dev.forkline.store.failure.CorruptStoreException;
import dev.forkline.store.failure.DamageListener;
import dev.forkline.store.failure.FileFailedException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writes what some neighbouring history files still keep into a new one. */
public final class FileCopy {
  private final LongStream.Builder addresses = LongStream.builder();
  private final IntStream.Builder offsets = IntStream.builder();
  private final OutputStream out;
  private final @Nullable NavigableMap<Long, Extent> needed;
  private final DamageListener troubles;
  private int size;
  private int soundBytes;
  private long runEnd = -1;

  private FileCopy(
      OutputStream out, @Nullable NavigableMap<Long, Extent> needed, DamageListener troubles) {
    this.troubles = troubles;
    this.out = out;
    this.needed = needed;
  }

  /**
   * @param needed the sources' records by address, which it uses up. Without them, any damage fails
   *     the copy. With them, each that is lost gets a {@link RecordHeader#standInFor stand-in}.
   * @param troubles hears of each such loss, and says whether that fails the copy too
   */
  public static HistoryFile of(
      HistoryFiles files,
      List<HistoryFile> sources,
      @Nullable NavigableMap<Long, Extent> needed,
      DamageListener troubles)
      throws IOException {
    long number = files.takeNumber();
    Path path = HistoryFile.in(files.directory, number);
    try (var out = new BufferedOutputStream(Files.newOutputStream(path), 256 << 10)) {
      var copy = new FileCopy(out, needed, troubles);
      for (HistoryFile source : sources) {
        copy.addKept(source.frozen(), files.path(source));
      }
      return new HistoryFile(
          number, copy.addresses.build().toArray(), copy.offsets.build().toArray(), copy.size);
    } catch (IOException | FileFailedException e) {
      Files.deleteIfExists(path);
      throw e;
    }
  }

  private void addKept(HistoryFile source, Path path) throws CorruptStoreException {
    int before = size;
    soundBytes = 0;
    try {
      RecordScan.ofSound(
          path,
          source::addressAt,
          (offset, record) -> {
            soundBytes += record.capacity();
            if (!source.isReleased(offset)) {
              addLost(source, source.addressAt(offset));
              add(source.addressAt(offset), record);
            }
          });
      addLost(source, source.addressAt(source.size()));
    } catch (IOException e) {
      throw new FileFailedException(path, e);
    }
    if (size - before != source.keptBytes() || (needed == null && soundBytes != source.size())) {
      throw new CorruptStoreException(path + " fails its checksums", null);
    }
  }

  private void addLost(HistoryFile source, long below) throws IOException {
    while (needed != null && !needed.isEmpty() && needed.firstKey() < below) {
      Extent passed = needed.pollFirstEntry().getValue();
      if (passed.address() >= runEnd && source.offsetOf(passed) != HistoryFile.ABSENT) {
        var loss = new CorruptStoreException("a record of a history file fails its checksum", null);
        if (troubles.damaged(loss)) {
          throw loss;
        }
        add(passed.address(), RecordHeader.standInFor(passed));
      }
    }
  }

  private void add(long address, ByteBuffer record) throws IOException {
    if (address != runEnd) {
      addresses.add(address);
      offsets.add(size);
    }
    out.write(record.array(), record.arrayOffset(), record.capacity());
    size += record.capacity();
    runEnd = address + record.capacity();
  }
}
