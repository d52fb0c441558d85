package dev.forkline.coordinator;

import static dev.forkline.coordinator.peers.Listener.contact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.state.Restore;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreSpreadTest {
  private static final long ROOMY = 10L << 30;
  private static final CatalogState RESTORED =
      CatalogState.initial().restoredBy(new Restore("r", 0));

  @Test
  void aRestoredClusterKeepsItsHistoryUntilItsReplicasHaveSpread() {
    assertThat(excuses(RESTORED, on("a"), 0)).as("the founder alone").isTrue();
    assertThat(excuses(RESTORED, on("a", "b", "c"), ROOMY)).as("one has yet to join").isTrue();
    assertThat(excuses(RESTORED, on("a", "b", "c").with(contact("d", "d")), ROOMY)).isTrue();
    assertThat(excuses(RESTORED, on("a", "b", "c", "d"), ROOMY)).isFalse();
  }

  @Test
  void nothingElseLetsADiskFill() {
    assertThat(excuses(RESTORED, on("a", "b", "c"), 0)).isFalse();
    assertThat(excuses(CatalogState.initial(), on("a", "b", "c"), ROOMY)).isFalse();
  }

  private static Topology on(String... ids) {
    return Topology.found("test", 8, 3, List.of(ids).stream().map(id -> contact(id, id)).toList());
  }

  private static boolean excuses(CatalogState catalog, Topology topology, long freeBytes) {
    return RestoreSpread.excusesBudget(
        Metadata.founding(topology, catalog), topology.staying(), 4, freeBytes);
  }
}
