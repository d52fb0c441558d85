package dev.forkline.coordinator;

import static dev.forkline.coordinator.peers.Listener.contact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.state.Restore;
import java.time.Duration;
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
  void aNamedCoordinatorThatNeverJoinsIsNotAwaitedForEver() {
    Topology three = on("a", "b", "c");
    long later = Duration.ofDays(8).toMillis();

    assertThat(
            RestoreSpread.excusesBudget(
                Metadata.founding(three, RESTORED), three.staying(), 4, later, ROOMY))
        .isFalse();
  }

  @Test
  void nothingElseLetsADiskFill() {
    assertThat(excuses(RESTORED, on("a", "b", "c"), 0)).isFalse();
    assertThat(excuses(CatalogState.initial(), on("a", "b", "c"), ROOMY)).isFalse();
  }

  @Test
  void coordinatorsThatNoConfigNamesAreAwaitedWhileItIsHeldAndForAnHourAtLeast() {
    long day = Duration.ofDays(1).toMillis();
    var hold = new Change.HoldWrites(Level.CLUSTER, "");
    CatalogState held = RESTORED.apply(Command.of("restore", 0, hold)).state();
    CatalogState heldAgain = RESTORED.apply(Command.of("ana", day, hold)).state();

    assertThat(RestoreSpread.awaitsLatecomers(held, day, ROOMY)).isTrue();
    assertThat(RestoreSpread.awaitsLatecomers(RESTORED, 20_000, ROOMY)).isTrue();
    assertThat(RestoreSpread.awaitsLatecomers(RESTORED, day, ROOMY)).isFalse();
    assertThat(RestoreSpread.awaitsLatecomers(heldAgain, day, ROOMY)).isFalse();
    assertThat(RestoreSpread.awaitsLatecomers(held, 0, 0)).isFalse();
    assertThat(RestoreSpread.awaitsLatecomers(CatalogState.initial(), 0, ROOMY)).isFalse();
  }

  private static Topology on(String... ids) {
    return Topology.found("test", 8, 3, List.of(ids).stream().map(id -> contact(id, id)).toList());
  }

  private static boolean excuses(CatalogState catalog, Topology topology, long freeBytes) {
    return RestoreSpread.excusesBudget(
        Metadata.founding(topology, catalog), topology.staying(), 4, 0, freeBytes);
  }
}
