package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.store.expiry.Retention;
import dev.forkline.store.history.HistoryFile;
import dev.forkline.store.history.StoreSnapshots;
import dev.forkline.store.tables.CopyRoom;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Expiry copies what a file still holds, while a snapshot keeps the original. */
class CopyRoomTest extends StoreFixture {
  private static final long MIB = 1 << 20;

  /** Every file has some that has ended, and mostly what is live. */
  private void fillTheBudget() {
    var random = new Random(1);
    for (int i = 0; i < 440; i++) {
      Facts each = Facts.of("w" + i, 0);
      store.apply(each.start());
      store.apply(each.step(0, Facts.noise(random, 8 << 10)));
      if (i % 24 == 0) {
        store.apply(each.end(1, Status.COMPLETED, 0));
      }
    }
  }

  @Test
  void theStoresStayWithinAQuarterOverTheBudgetAndAllThatHasExpiredGoes() throws Exception {
    fillTheBudget();
    Path last = snapshot("0");

    for (int round = 1; round <= 6; round++) {
      expireAt(8 * DAY);
      assertThat(bytesOfHistoryFiles(last)).isLessThan(BUDGET_BYTES * 5 / 4);
      if (round == 1) {
        assertThat(stores.awaitsSnapshotOf(0)).isTrue();
      }
      Path before = last;
      last = snapshot(Integer.toString(round));
      StoreSnapshots.delete(before);
    }

    assertThat(store.thin(0)).as("nothing is left").isTrue();
    assertThat(store.copiedBytes()).isZero();
    assertThat(stores.awaitsSnapshotOf(0)).isFalse();
  }

  @Test
  void aBackupFreesNoneOfTheRoomThatTheLastSnapshotTakes() throws Exception {
    fillTheBudget();
    Path last = snapshot("0");

    for (int round = 1; round <= 6; round++) {
      expireAt(8 * DAY);
      store.checkpoint(directory.resolve("backup"));
      StoreSnapshots.delete(directory.resolve("backup"));
    }

    assertThat(bytesOfHistoryFiles(last)).isLessThan(BUDGET_BYTES * 5 / 4);
    assertThat(stores.awaitsSnapshotOf(0)).isTrue();
  }

  @Test
  void receiptsAreCopiedOutOfTheirFilesOnlyAsRoomAllowsAndNoHistoryPaysForTheWait()
      throws Exception {
    Facts ended = Facts.of("ended", 0);
    fillEightShardsWithReceipts(ended, i -> i % 5 == 0 ? 1 : DAY);

    expireAt(HOUR);

    try (var tree = Files.walk(directory)) {
      assertThat(bytesOf(tree.filter(it -> it.toString().endsWith(".blob"))))
          .isLessThan(BUDGET_BYTES * 5 / 4);
    }
    for (int shard = 0; shard < 8; shard++) {
      assertThat(stores.shard(shard).submission(ended.key())).isNotNull();
    }
  }

  @Test
  void everyShardGetsItsTurnAtThatRoomThoughReceiptsKeepExpiringInAll() throws Exception {
    fillEightShardsWithReceipts(Facts.of("ended", 0), i -> 1 + i * HOUR);

    var cleared = new HashSet<Integer>();
    for (int round = 1; round <= 8; round++) {
      expireAt(round * HOUR);
      for (int shard = 0; shard < 8; shard++) {
        if (stores.shard(shard).copiedBytes() > 0) {
          cleared.add(shard);
          stores.shard(shard).snapshot(directory.resolve(round + " of " + shard));
        }
      }
    }

    assertThat(cleared).hasSize(8);
  }

  private void fillEightShardsWithReceipts(Facts ended, IntToLongFunction window)
      throws IOException {
    var random = new Random(1);
    for (int shard = 0; shard < 8; shard++) {
      ShardStore each = stores.shard(shard);
      each.restore(null);
      ended.run(each, Json.NULL, 0);
      for (int i = 0; i < 34; i++) {
        var receipt =
            new SharedKey.Receipt(Json.NULL, Facts.noise(random, 16 << 10), null, null, 0);
        var holder = new WriteId(ended.key(), "n", "page", 0);
        var key =
            new SharedKey(
                new KeyId("default", "page", "k" + i), holder, window.applyAsLong(i), receipt);
        each.apply(new Batch(List.of(new Fact.KeyChanged(key))));
      }
      each.snapshot(directory.resolve("of " + shard));
    }
  }

  @Test
  void aStartDeletesTheWorkingFilesBeforeItWritesAny() throws Exception {
    fillTheBudget();
    stores.close();

    stores = Stores.open(directory.resolve("work"), Retention.DEFAULT, clock::get);

    assertThat(directory.resolve("work/shard-0")).isEmptyDirectory();
  }

  @Test
  void aDiskWithLittleRoomIsNeverFilled() {
    assertThat(freeMibAfterCopying(1770, 1)).isGreaterThan(1024);
    assertThat(freeMibAfterCopying(600, 1)).isBetween(512L, 599L);
    assertThat(freeMibAfterCopying(200, 1)).as("with little to gain").isEqualTo(200);
    assertThat(freeMibAfterCopying(200, 9 * MIB)).isBetween(170L, 199L);
  }

  private static long freeMibAfterCopying(long freeMib, long releasedBytes) {
    var copied = new AtomicLong();
    var room = new CopyRoom(20L << 30, 4L << 30, () -> freeMib * MIB - copied.get(), copied::get);
    while (room.allows(MIB, releasedBytes)) {
      copied.addAndGet(MIB);
    }
    return freeMib - copied.get() / MIB;
  }

  private long bytesOfHistoryFiles(Path snapshot) throws IOException {
    try (var linked = Files.list(snapshot);
        var working = Files.list(directory.resolve("work/shard-0"))) {
      return bytesOf(Stream.concat(linked, working).filter(HistoryFile::isOne));
    }
  }

  /** A file with two names counts once. */
  private static long bytesOf(Stream<Path> files) throws IOException {
    var sizes = new HashMap<Object, Long>();
    for (Path file : files.toList()) {
      BasicFileAttributes its = Files.readAttributes(file, BasicFileAttributes.class);
      sizes.put(its.fileKey(), its.size());
    }
    return sizes.values().stream().reduce(0L, Long::sum);
  }
}
