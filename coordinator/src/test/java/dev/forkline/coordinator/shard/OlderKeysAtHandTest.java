package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OlderKeysAtHandTest {
  private final Map<Integer, Store> replicas = new HashMap<>(Map.of(0, new MemoryStore()));
  private final OlderKeysAtHand keys = new OlderKeysAtHand(replicas::get, Runnable::run);

  private void secondShardHas(SharedKey.@Nullable Receipt receipt) {
    var holder = new WriteId(new WorkflowKey("default", "old"), "n", "wake", 0);
    var key = new SharedKey(new KeyId("default", "page", "d"), holder, 100, receipt);
    var store = new MemoryStore();
    store.apply(new Batch(List.of(new Fact.KeyChanged(key))));
    replicas.put(1, store);
  }

  @Test
  void nothingIsProvenUntilEveryShardIsAtHand() {
    assertThat(keys.haveEndedBy(0, "default", "page", 2)).isFalse();
    replicas.put(1, new MemoryStore());
    assertThat(keys.haveEndedBy(0, "default", "page", 2)).isTrue();
  }

  @Test
  void aKeyCountsForItsOwnToolUntilItsWindowEnds() {
    secondShardHas(new SharedKey.Receipt(Json.NULL, Json.NULL, null, null, 0));

    assertThat(keys.haveEndedBy(99, "default", "ticket", 2)).isTrue();
    assertThat(keys.haveEndedBy(99, "default", "page", 2)).isFalse();
    assertThat(keys.haveEndedBy(100, "default", "page", 2)).isTrue();
  }

  @Test
  void anOpenKeyNeverEnds() {
    secondShardHas(null);

    assertThat(keys.haveEndedBy(1_000_000, "default", "page", 2)).isFalse();
  }
}
