package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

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
