package dev.forkline.coordinator.growing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.VolumeStore;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.LoneLog;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.MetadataReplica;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.peers.Trio;
import dev.forkline.coordinator.placement.Placement;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.replication.Host;
import dev.forkline.runbook.Json;
import dev.forkline.store.Archive;
import dev.forkline.store.Stores;
import dev.forkline.store.expiry.Retention;
import java.io.File;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every new shard gets each receipt that does not name its key, so the copies must fit. */
@Timeout(60)
class NewShardFounderTest {
  private static final int CHILDREN = 64;

  /** Whatever the machine has left. */
  private static final File ROOMY_DISK =
      new File("") {
        private static final long serialVersionUID = 1;

        @Override
        public long getUsableSpace() {
          return Long.MAX_VALUE;
        }
      };

  @TempDir Path root;
  private final AtomicBoolean founded = new AtomicBoolean();

  @Test
  void aGrowthIsAbandonedIfTheyDoNot() throws Exception {
    Growth growth = growWithin(1 << 20);

    assertThat(growth.stage()).isEqualTo(Growth.GrowthStage.ABANDONED);
    assertThat(growth.setback()).contains("give a a disk_budget of");
  }

  @Test
  void andGoesOnIfTheyDo() throws Exception {
    assertThat(growWithin(1 << 30).isUnderWay()).isTrue();
    assertThat(founded).isTrue();
  }

  /** Gives the growth once it has been abandoned, or has a new shard. */
  private Growth growWithin(long budgetBytes) throws Exception {
    Topology one = Topology.found("test", 1, 1, List.of(Trio.contact("a")));
    Topology growing =
        Placement.withGroupsFor(one, CHILDREN, List.of("a"))
            .with(Growth.begin(null, 1, CHILDREN, 0));
    var retention = new Retention(Duration.ofDays(1), budgetBytes);
    try (var stores = Stores.open(root.resolve("stores"), retention, () -> 0);
        var trio = new Trio();
        var archive = Archive.keepingAll(root.resolve("shelf"))) {
      keepOlderReceipts(stores);
      Mesh mesh = trio.mesh("a");
      var shelf = new VolumeStore(archive);
      var founding = Metadata.founding(growing, CatalogState.initial());
      try (var group =
              new MetadataReplica(
                  mesh, shelf, new Seeds(mesh, List.of()), new ClusterClock(0, () -> 0), 0);
          var copy = new MetadataCopy(mesh, shelf, founding, () -> Formats.NEWEST, _ -> {})) {
        LoneLog.lead(group);
        copy.start();
        var newShards = new NewShardFounder(mesh, emptyHost(), copy, ROOMY_DISK, stores);
        while (!founded.get() && (copy.growth() == null || copy.growth().isUnderWay())) {
          newShards.check();
          Thread.sleep(10);
        }
        return requireNonNull(copy.growth());
      }
    }
  }

  private Host emptyHost() {
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, _) -> {
              founded.compareAndSet(false, method.getName().equals("found"));
              return null;
            });
  }

  private static void keepOlderReceipts(Stores stores) throws Exception {
    stores.shard(0).restore(null);
    var receipt = new SharedKey.Receipt(Json.NULL, Json.NULL, null, null, 0);
    for (int i = 0; i < 100; i++) {
      var holder = new WriteId(new WorkflowKey("default", "w" + i), "n", "page", 0);
      var key = new SharedKey(new KeyId("default", "pager", "k" + i), holder, 60_000, receipt);
      stores.shard(0).apply(new Batch(List.of(new Fact.KeyChanged(key))));
    }
  }
}
