package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The budget is the node's, however its shards divide it. */
class BudgetTest extends StoreFixture {
  private static final int WORKFLOW_BYTES = 64 << 10;

  private final Random random = new Random(1);

  @Test
  void oneShardMayUseWhatTheOthersLeave() throws Exception {
    for (int shard = 1; shard < 4; shard++) {
      stores.shard(shard).restore(null);
    }
    fill(0, BUDGET_BYTES * 3 / 4);

    expireAt(HOUR);

    assertThat(hasOldest(0)).isTrue();
  }

  @Test
  void overTheBudgetOnlyTheLargestShardsLoseHistory() throws Exception {
    stores.shard(1).restore(null);
    fill(0, BUDGET_BYTES);
    fill(1, BUDGET_BYTES / 8);

    expireAt(HOUR);

    assertThat(hasOldest(0)).isFalse();
    assertThat(hasOldest(1)).isTrue();
    assertThat(store.diskBytes()).isBetween(BUDGET_BYTES * 5 / 8, BUDGET_BYTES * 7 / 8);
  }

  @Test
  void nothingGoesForSpaceWhileTheBudgetIsWaived() throws Exception {
    var spreading = new AtomicBoolean(true);
    stores.waiveBudgetWhile(spreading::get);
    fill(0, 2 * BUDGET_BYTES);

    expireAt(HOUR);
    assertThat(hasOldest(0)).isTrue();

    spreading.set(false);
    expireAt(HOUR);
    assertThat(hasOldest(0)).isFalse();
  }

  @Test
  void expiredKeysGiveTheirRoomBackBeforeAnyHistoryGoes() throws Exception {
    fill(0, BUDGET_BYTES / 4);
    var holder = new WriteId(Facts.of("a", 1).key(), "n", "wake", 0);
    for (int i = 0; i < 2 * BUDGET_BYTES / WORKFLOW_BYTES; i++) {
      var receipt =
          new SharedKey.Receipt(Json.NULL, Facts.noise(random, WORKFLOW_BYTES), null, null, 0);
      long window = i % 16 == 0 ? DAY : 1; // One that is still good must not keep its whole file.
      var key = new SharedKey(new KeyId("default", "page", "k" + i), holder, window, receipt);
      store.apply(new Batch(List.of(new Fact.KeyChanged(key))));
    }
    snapshot("keys");

    expireAt(HOUR);

    assertThat(hasOldest(0)).isTrue();
    assertThat(store.diskBytes()).isLessThan(BUDGET_BYTES);
    assertThat(store.key(new KeyId("default", "page", "k16"))).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {Formats.THIRD, Formats.FOURTH})
  void littleMoreThanTheExcessGoesThoughTheOldestAreTheLargest(int format) throws Exception {
    int large = (int) (BUDGET_BYTES / WORKFLOW_BYTES);
    for (int i = 0; i < 11 * large; i++) {
      Facts each = Facts.of("w" + i, i);
      store.apply(each.start(), format);
      store.apply(each.step(0, Facts.noise(random, i < large ? WORKFLOW_BYTES : 8)), format);
      store.apply(each.end(1, Status.COMPLETED, i), format);
    }
    snapshot("flushed");

    expireAt(HOUR);

    assertThat(hasOldest(0)).isFalse();
    assertThat(store.submission(Facts.of("w" + large / 4, 0).key())).isNotNull();
    assertThat(store.diskBytes()).isLessThan(BUDGET_BYTES);
  }

  @Test
  void aShardThatIsLeavingPushesNothingOut() throws Exception {
    stores.chargeOnly(shard -> shard == 0);
    stores.shard(1).restore(null);
    fill(0, BUDGET_BYTES * 3 / 4);
    fill(1, BUDGET_BYTES * 3 / 4);

    expireAt(HOUR);

    assertThat(hasOldest(0)).isTrue();
    assertThat(hasOldest(1)).isTrue();
  }

  @Test
  void oneWhoseMoveDoesNotEndCountsAgain() throws Exception {
    stores.chargeOnly(shard -> shard == 0);
    stores.shard(1).restore(null);
    fill(0, BUDGET_BYTES * 3 / 4);
    expireAt(HOUR);

    fill(1, BUDGET_BYTES * 3 / 4);
    expireAt(HOUR);

    assertThat(store.neededBytes() + stores.shard(1).neededBytes()).isLessThan(BUDGET_BYTES);
  }

  private void fill(int shard, long bytes) throws IOException {
    for (int i = 0; i < bytes / WORKFLOW_BYTES; i++) {
      Facts.of("w" + i, i).run(stores.shard(shard), Facts.noise(random, WORKFLOW_BYTES), i);
    }
    stores.shard(shard).snapshot(directory.resolve("flushed-" + shard));
  }

  private boolean hasOldest(int shard) {
    return stores.shard(shard).submission(Facts.of("w0", 0).key()) != null;
  }
}
