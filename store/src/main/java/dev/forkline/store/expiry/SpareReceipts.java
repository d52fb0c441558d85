package dev.forkline.store.expiry;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Slice;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.Remit;
import dev.forkline.core.state.SharedKey;
import dev.forkline.store.history.Compressor;
import dev.forkline.store.tables.Keys;
import dev.forkline.store.tables.Tables;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToIntFunction;
import org.rocksdb.RocksDBException;

/**
 * A growth gives every child the receipts from before the fifth format whose owners it cannot tell.
 * Each counts against the budget only in the shard that its name hashes to, and is spare in the
 * others.
 */
public final class SpareReceipts {
  private SpareReceipts() {}

  static void count(Tables tables) throws RocksDBException {
    if (tables.remit instanceof Remit.Serving(var own) && own != null) {
      tables.spareReceiptBytes = bytes(tables, key -> isSpare(key, own) ? 1 : 0);
    }
  }

  /** What they would take in all, if this shard became so many. */
  public static long bytesAmong(Tables tables, int children, long now) throws RocksDBException {
    if (!(tables.remit instanceof Remit.Serving(var own))) {
      return 0;
    }
    return bytes(
        tables,
        key -> {
          if (key.knowsItsShard() || key.forgottenAt() < now) {
            return 0;
          }
          return own != null && isSpare(key, own) ? children : children - 1;
        });
  }

  private static boolean isSpare(SharedKey key, Descent own) {
    return key.shard(own.shards()) != own.shard();
  }

  private static long bytes(Tables tables, ToIntFunction<SharedKey> copies)
      throws RocksDBException {
    var bytes = new LongAdder();
    tables.database.scanBytes(
        Keys.ALL_APPLIED_KEYS,
        record -> {
          long count = copies.applyAsInt(Codec.decode(record, SharedKey.class));
          if (count > 0) {
            bytes.add(count * Compressor.compress(Slice.of(record)).length());
          }
        });
    return bytes.sum();
  }
}
