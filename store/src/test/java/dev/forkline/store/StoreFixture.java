package dev.forkline.store;

import dev.forkline.store.expiry.Retention;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** One open shard, on a clock that the test moves. */
abstract class StoreFixture {
  static final long HOUR = Duration.ofHours(1).toMillis();
  static final long DAY = 24 * HOUR;
  static final long BUDGET_BYTES = 4 << 20;

  @TempDir Path directory;
  final AtomicLong clock = new AtomicLong();
  Stores stores;
  ShardStore store;

  @BeforeEach
  void open() throws IOException {
    var retention = new Retention(Duration.ofDays(7), BUDGET_BYTES);
    stores = Stores.open(directory.resolve("work"), retention, clock::get);
    store = stores.shard(0);
    store.restore(null);
  }

  @AfterEach
  void close() {
    stores.close();
  }

  void expireAt(long now) throws Exception {
    clock.set(now);
    stores.expire();
  }

  Path snapshot(String name) throws IOException {
    Path snapshot = directory.resolve(name);
    store.snapshot(snapshot);
    return snapshot;
  }
}
