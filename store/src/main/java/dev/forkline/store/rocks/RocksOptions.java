package dev.forkline.store.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;
import org.rocksdb.util.StdErrLogger;

/** RocksDB's settings, and the memory and threads that a node's databases share. */
public final class RocksOptions implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final long CACHE_BYTES = 64 * MIB;
  private static final long WRITE_BUFFER_BYTES = 320 * MIB;

  /** From this size on, a value goes to a blob file, and compaction moves only its address. */
  private static final long BLOB_BYTES = 1024;

  /** The oldest share of the index's blob files, which every compaction empties. */
  static final double INDEX_BLOBS_MOVED = 0.25;

  final DBOptions options;
  final List<ColumnFamilyDescriptor> families;
  final WriteOptions unlogged;

  private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
  private final Cache cache;

  public RocksOptions(Path directory) throws IOException {
    // Where no library is installed for this system, RocksDB unpacks one. Left to itself, it would
    // take a new name in /tmp, and each kill would leak one.
    NativeLibraryLoader.getInstance().loadLibrary(Files.createDirectories(directory).toString());
    RocksDB.loadLibrary();
    DecimalPoint.useInNativeCode();
    cache = own(new LRUCache(CACHE_BYTES));
    options = own(databaseOptions());
    unlogged = own(new WriteOptions().setDisableWAL(true));
    families = Arrays.stream(Family.values()).map(this::describe).toList();
  }

  private DBOptions databaseOptions() {
    // Buffers are charged to a cache of their own, so that a burst of writes evicts no filters.
    var buffers = new WriteBufferManager(WRITE_BUFFER_BYTES, own(new LRUCache(0)));
    return new DBOptions()
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        .setWriteBufferManager(own(buffers))
        .setMaxBackgroundJobs(Math.max(2, Runtime.getRuntime().availableProcessors()))
        .setMaxOpenFiles(64)
        .setTableCacheNumshardbits(0)
        .setMaxFileOpeningThreads(1)
        .setSkipStatsUpdateOnDbOpen(true)
        .setAvoidFlushDuringShutdown(true)
        .setAllowFAllocate(false)
        .setMaxManifestFileSize(MIB) // Each snapshot copies it.
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setLogger(own(new StdErrLogger(InfoLogLevel.ERROR_LEVEL, "rocksdb")));
  }

  private ColumnFamilyDescriptor describe(Family family) {
    var table =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setCacheIndexAndFilterBlocks(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch);
    var tuned = own(new ColumnFamilyOptions());
    tuned
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setWriteBufferSize(2 * MIB)
        .setMaxWriteBufferNumber(4)
        .setArenaBlockSize(64 << 10)
        .setTargetFileSizeBase(16 * MIB)
        .setMaxBytesForLevelBase(32 * MIB);
    switch (family) {
      case OPEN -> {}
      case INDEX -> {
        table.setFilterPolicy(own(new BloomFilter(10))).setPartitionFilters(true);
        // Most of it is a day of ids and digests, which are hex. LZ4 cannot shorten that.
        tuned.setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION);
        table.setBlockSize(16 << 10);
        // Each submission looks for an id that is not there.
        tuned.setMemtablePrefixBloomSizeRatio(0.02).setMemtableWholeKeyFiltering(true);
        storeLargeValuesOnce(tuned.setBlobGarbageCollectionAgeCutoff(INDEX_BLOBS_MOVED));
      }
      case HISTORY -> {
        table.setBlockSize(16 << 10);
        // Only expiry moves these blobs: see Database.compact.
        tuned.setWriteBufferSize(8 * MIB).setBlobGarbageCollectionAgeCutoff(0);
        storeLargeValuesOnce(tuned);
      }
    }
    return new ColumnFamilyDescriptor(
        family.storedName.getBytes(UTF_8), tuned.setTableFormatConfig(table));
  }

  private static void storeLargeValuesOnce(ColumnFamilyOptions options) {
    options
        .setEnableBlobFiles(true)
        .setMinBlobSize(BLOB_BYTES)
        .setBlobCompressionType(CompressionType.LZ4_COMPRESSION)
        .setEnableBlobGarbageCollection(true);
  }

  private <T extends AbstractNativeReference> T own(T resource) {
    owned.push(resource);
    return resource;
  }

  @Override
  public void close() {
    owned.forEach(AbstractNativeReference::close);
  }
}
