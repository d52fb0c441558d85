package dev.forkline.store.rocks;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/** One open RocksDB database, as a sorted map of records. No call may overlap {@link #close}. */
public final class Database implements AutoCloseable {
  private final RocksOptions engine;
  private final Map<Family, ColumnFamilyHandle> handles = new EnumMap<>(Family.class);
  private final RocksDB rocks;

  /** Of what is put from now on. Only the writer changes it. */
  public volatile int format = Formats.THIRD;

  public Database(RocksOptions engine, Path directory) throws RocksDBException {
    this.engine = engine;
    var opened = new ArrayList<ColumnFamilyHandle>();
    this.rocks = RocksDB.open(engine.options, directory.toString(), engine.families, opened);
    for (Family family : Family.values()) {
      handles.put(family, opened.removeFirst());
    }
  }

  public <T> @Nullable T get(Key key, Class<T> type) throws RocksDBException {
    byte[] value = bytes(key);
    return value == null ? null : Codec.decode(value, type);
  }

  /** For a key that is seldom there. A {@link #get} that misses throws and catches in C++. */
  public <T> @Nullable T getRare(Key key, Class<T> type) throws RocksDBException {
    return rocks.keyMayExist(handle(key.family()), key.bytes(), null) ? get(key, type) : null;
  }

  public boolean has(Key key) throws RocksDBException {
    return rocks.keyMayExist(handle(key.family()), key.bytes(), null) && bytes(key) != null;
  }

  public byte @Nullable [] bytes(Key key) throws RocksDBException {
    return rocks.get(handle(key.family()), key.bytes());
  }

  /** Whether any key continues {@code prefix}. */
  public boolean hasAny(Key prefix) throws RocksDBException {
    return visit(prefix, prefix.end(), 1, _ -> true) > 0;
  }

  /** The size of the rows whose keys continue {@code prefix}, before they are compressed. */
  public long bytesUnder(Key prefix) throws RocksDBException {
    var bytes = new LongAdder();
    visit(
        prefix,
        prefix.end(),
        Integer.MAX_VALUE,
        row -> {
          bytes.add((long) row.key().length + row.value().length);
          return true;
        });
    return bytes.sum();
  }

  /** The encoded records whose keys continue {@code prefix}, one at a time. */
  public void scanBytes(Key prefix, Consumer<byte[]> reader) throws RocksDBException {
    visit(
        prefix,
        prefix.end(),
        Integer.MAX_VALUE,
        row -> {
          reader.accept(row.value());
          return true;
        });
  }

  /** Every record whose key continues {@code prefix}. */
  public <T> List<T> all(Key prefix, Class<T> type) throws RocksDBException {
    return range(prefix, prefix.end(), Integer.MAX_VALUE, type);
  }

  /** The first records from {@code from} up to, but without, {@code to}, as of one moment. */
  public <T> List<T> range(Key from, Key to, int limit, Class<T> type) throws RocksDBException {
    return range(from, to, limit, type, _ -> true);
  }

  /** The same records, one at a time. */
  public <T> void scan(Key from, Key to, int limit, Class<T> type, Consumer<T> reader)
      throws RocksDBException {
    visit(
        from,
        to,
        limit,
        row -> {
          reader.accept(Codec.decode(row.value(), type));
          return true;
        });
  }

  /** The same, each with the number that ends its key. */
  public <T> void scanNumbered(
      Key from, Key to, int limit, Class<T> type, ObjLongConsumer<T> reader)
      throws RocksDBException {
    visit(
        from,
        to,
        limit,
        row -> {
          byte[] key = row.key();
          reader.accept(
              Codec.decode(row.value(), type),
              ByteBuffer.wrap(key).getLong(key.length - Long.BYTES));
          return true;
        });
  }

  /** The first of those records that are wanted. */
  public <T> List<T> range(Key from, Key to, int limit, Class<T> type, Predicate<T> wanted)
      throws RocksDBException {
    var found = new ArrayList<T>();
    visit(
        from,
        to,
        limit,
        row -> {
          T value = Codec.decode(row.value(), type);
          return wanted.test(value) && found.add(value);
        });
    return found;
  }

  /** The visitor says whether a row counts towards the limit. */
  private int visit(Key from, Key to, int limit, Predicate<RocksIterator> visitor)
      throws RocksDBException {
    int count = 0;
    try (var bound = new Slice(to.bytes());
        var options = new ReadOptions().setIterateUpperBound(bound);
        RocksIterator rows = rocks.newIterator(handle(from.family()), options)) {
      for (rows.seek(from.bytes()); rows.isValid() && count < limit; rows.next()) {
        count += visitor.test(rows) ? 1 : 0;
      }
      rows.status(); // Without this, a damaged block looks like the end of the range.
    }
    return count;
  }

  RocksIterator iterator(Family family, ReadOptions options) {
    return rocks.newIterator(handle(family), options);
  }

  public Change change() {
    return new Change();
  }

  /** Flushes, and links the files into a directory that does not exist yet. */
  public void checkpoint(Path directory) throws RocksDBException {
    try (var checkpoint = Checkpoint.create(rocks)) {
      checkpoint.createCheckpoint(directory.toString());
    }
  }

  /**
   * Frees the space of what was deleted in a range. One surviving value, such as a step of a
   * workflow that waits for days, would keep its whole blob file. So survivors are moved out of the
   * oldest {@code shareOfFiles}.
   */
  public void compact(Key from, Key to, double shareOfFiles) throws RocksDBException {
    ColumnFamilyHandle family = handle(from.family());
    // RocksDB rounds down to whole files. Rounding up makes sure that each round frees one.
    long files = Math.max(1, rocks.getLongProperty(family, "rocksdb.num-blob-files"));
    compactMoving(from, to, Math.min(1, shareOfFiles + 1.0 / files));
  }

  /** Compacts a range, and moves no blob. Only that tells which of them are dead. */
  public void findDeadBlobs(Key from, Key to) throws RocksDBException {
    compactMoving(from, to, 0);
  }

  /** Writes a range anew with all its blobs, so that nothing deleted is left. */
  public void rewrite(Key from, Key to) throws RocksDBException {
    compactMoving(from, to, 1);
  }

  public long deadBlobBytes(Family family) throws RocksDBException {
    return rocks.getLongProperty(handle(family), "rocksdb.live-blob-file-garbage-size");
  }

  public long blobBytes(Family family) throws RocksDBException {
    return rocks.getLongProperty(handle(family), "rocksdb.live-blob-file-size");
  }

  private void compactMoving(Key from, Key to, double shareOfFiles) throws RocksDBException {
    ColumnFamilyHandle family = handle(from.family());
    moveBlobsOutOf(family, shareOfFiles);
    try (var options = new CompactRangeOptions()) {
      options.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
      rocks.compactRange(family, from.bytes(), to.bytes(), options);
    } finally {
      moveBlobsOutOf(family, from.family() == Family.INDEX ? RocksOptions.INDEX_BLOBS_MOVED : 0);
    }
  }

  /** Rewrites all of a family's tables. */
  public void compact(Family family) throws RocksDBException {
    rocks.compactRange(handle(family));
  }

  private void moveBlobsOutOf(ColumnFamilyHandle family, double shareOfFiles)
      throws RocksDBException {
    rocks.setOptions(
        family,
        MutableColumnFamilyOptions.builder()
            .setBlobGarbageCollectionAgeCutoff(shareOfFiles)
            .build());
  }

  public long diskBytes() throws RocksDBException {
    long bytes = 0;
    for (ColumnFamilyHandle handle : handles.values()) {
      bytes += rocks.getLongProperty(handle, "rocksdb.live-sst-files-size");
      bytes += rocks.getLongProperty(handle, "rocksdb.live-blob-file-size");
    }
    return bytes;
  }

  /** Makes a running {@link #compact} fail soon. Only {@link #close} may follow. */
  public void interrupt() {
    rocks.cancelAllBackgroundWork(false);
  }

  @Override
  public void close() {
    handles.values().forEach(ColumnFamilyHandle::close);
    rocks.close();
  }

  private ColumnFamilyHandle handle(Family family) {
    return requireNonNull(handles.get(family));
  }

  /** Puts and deletes that become visible together. */
  public final class Change implements AutoCloseable {
    private final WriteBatch batch = new WriteBatch();

    public void put(Key key, Object record) throws RocksDBException {
      putBytes(key, Codec.encode(record, format));
    }

    public void putBytes(Key key, byte[] value) throws RocksDBException {
      batch.put(handle(key.family()), key.bytes(), value);
    }

    /** Deletes every key that continues {@code prefix}. An empty range would slow readers down. */
    public void deleteAll(Key prefix) throws RocksDBException {
      if (hasAny(prefix)) {
        batch.deleteRange(handle(prefix.family()), prefix.bytes(), prefix.end().bytes());
      }
    }

    public void delete(Key key) throws RocksDBException {
      batch.delete(handle(key.family()), key.bytes());
    }

    public void commit() throws RocksDBException {
      if (batch.count() > 0) {
        rocks.write(engine.unlogged, batch);
      }
    }

    @Override
    public void close() {
      batch.close();
    }
  }
}
