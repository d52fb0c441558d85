package dev.forkline.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsFIFO;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.util.StdErrLogger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bytes by name on this node's disk, for what is too cold for the heap and can be had again. So it
 * never syncs, a failure reads as an absence, and a damaged archive starts empty the next time.
 * Thread-safe.
 */
public final class Archive implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Archive.class);
  private static final long MEMORY_BYTES = 8 << 20;

  private final Path directory;
  private final Path damagedMark;
  private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
  private final ReadWriteLock closing = new ReentrantReadWriteLock();
  private final AtomicBoolean hasFailed = new AtomicBoolean();
  private @Nullable RocksDB rocks;

  /** Keeps everything until it is deleted. {@link Stores#open} must have loaded the library. */
  public static Archive keepingAll(Path directory) throws IOException {
    return new Archive(directory, 0);
  }

  /** Past {@code maxBytes}, it drops what was put longest ago. */
  public static Archive keepingNewest(Path directory, long maxBytes) throws IOException {
    return new Archive(directory, maxBytes);
  }

  private Archive(Path directory, long maxBytes) throws IOException {
    this.directory = Files.createDirectories(directory);
    damagedMark = directory.resolve("damaged");
    Options options = options(maxBytes);
    try {
      if (Files.exists(damagedMark)) {
        empty();
      }
      rocks = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      LOG.warn("Could not open {}, which starts empty: {}", directory, e.getMessage());
      empty();
      try {
        rocks = RocksDB.open(options, directory.toString());
      } catch (RocksDBException again) {
        failed(again); // A node with a full disk must still start.
      }
    }
  }

  private Options options(long maxBytes) {
    var table =
        new BlockBasedTableConfig()
            .setBlockCache(own(new LRUCache(MEMORY_BYTES)))
            .setFilterPolicy(own(new BloomFilter(10)));
    Options options = own(new Options());
    options
        .setCreateIfMissing(true)
        .setAllowFAllocate(false)
        .setWriteBufferSize(MEMORY_BYTES)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setTableFormatConfig(table)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setLogger(own(new StdErrLogger(InfoLogLevel.ERROR_LEVEL, "rocksdb")));
    if (maxBytes > 0) {
      var fifo = own(new CompactionOptionsFIFO());
      options
          .setCompactionStyle(CompactionStyle.FIFO)
          .setCompactionOptionsFIFO(fifo.setMaxTableFilesSize(maxBytes).setAllowCompaction(true))
          .setTtl(0);
    }
    return options;
  }

  private void empty() throws IOException {
    try (var files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
  }

  public byte @Nullable [] get(String name) {
    return this.<byte @Nullable []>attempt(open -> open.get(name.getBytes(UTF_8)), null);
  }

  /** Whether it could be written. */
  public boolean put(String name, byte[] value) {
    return change(open -> open.put(name.getBytes(UTF_8), value));
  }

  public void delete(String name) {
    change(open -> open.delete(name.getBytes(UTF_8)));
  }

  /** Takes what has been deleted out of the files. */
  public void compact() {
    change(RocksDB::compactRange);
  }

  /** The names that start with {@code prefix}, in order. */
  public List<String> names(String prefix) {
    return attempt(
        open -> {
          var names = new ArrayList<String>();
          try (RocksIterator rows = open.newIterator()) {
            for (rows.seek(prefix.getBytes(UTF_8)); rows.isValid(); rows.next()) {
              var name = new String(rows.key(), UTF_8);
              if (!name.startsWith(prefix)) {
                break;
              }
              names.add(name);
            }
            rows.status();
          }
          return names;
        },
        List.of());
  }

  private interface Use<T extends @Nullable Object> {
    T of(RocksDB open) throws RocksDBException;
  }

  private interface Writing {
    void to(RocksDB open) throws RocksDBException;
  }

  private boolean change(Writing writing) {
    return attempt(
        open -> {
          writing.to(open);
          return true;
        },
        false);
  }

  private <T extends @Nullable Object> T attempt(Use<T> use, T otherwise) {
    closing.readLock().lock();
    try {
      return rocks == null ? otherwise : use.of(rocks);
    } catch (RocksDBException e) {
      failed(e);
      return otherwise;
    } finally {
      closing.readLock().unlock();
    }
  }

  private void failed(RocksDBException cause) {
    if (!hasFailed.getAndSet(true)) {
      LOG.warn(
          "Could not use {}: {}. Later failures are not logged.", directory, cause.getMessage());
    }
    if (cause.getStatus() != null && cause.getStatus().getCode() == Status.Code.Corruption) {
      try {
        Files.write(damagedMark, new byte[0]);
      } catch (IOException e) {
        LOG.warn("Could not mark {} as damaged: {}", directory, e.getMessage());
      }
    }
  }

  private <T extends AbstractNativeReference> T own(T resource) {
    owned.push(resource);
    return resource;
  }

  @Override
  public void close() {
    closing.writeLock().lock();
    try {
      if (rocks != null) {
        rocks.close();
        rocks = null;
      }
      owned.forEach(AbstractNativeReference::close);
    } finally {
      closing.writeLock().unlock();
    }
  }
}
