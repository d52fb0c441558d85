package dev.forkline.store;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.state.Remit;
import dev.forkline.core.state.SharedKey;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.RocksDBException;

/**
 * A growth gives every child the receipts from before the fifth format whose owners it cannot tell.
 * Each counts against the budget only in the shard that its name hashes to, and is spare in the
 * others.
 */
final class SpareReceipts {
  private SpareReceipts() {}

  static void count(Tables tables) throws RocksDBException {
    if (tables.remit instanceof Remit.Serving(var own) && own != null) {
      var bytes = new LongAdder();
      var asInABlob = new Compressor();
      tables.database.scanBytes(
          Keys.ALL_APPLIED_KEYS,
          record -> {
            if (Codec.decode(record, SharedKey.class).shard(own.shards()) != own.shard()) {
              bytes.add(asInABlob.compress(record).length);
            }
          });
      tables.spareReceiptBytes = bytes.sum();
    }
  }
}
