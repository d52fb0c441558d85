package dev.forkline.coordinator.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.LastTopology.Seen;
import dev.forkline.coordinator.peers.Trio;
import dev.forkline.coordinator.placement.Placement;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.growth.Growth.GrowthStage;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Coordinator a leads a metadata group that has lost entries. */
class RecallTest {
  private static final List<String> ALL = List.of("a", "b", "c");
  private static final Topology FIRST =
      Topology.found("test", 1, 3, ALL.stream().map(Trio::contact).toList());

  @AutoClose private final Trio trio = new Trio();
  private long now;
  private final Recall recall = new Recall(trio.mesh("a"), () -> now);
  private Metadata left = Metadata.founding(FIRST, CatalogState.initial());

  RecallTest() throws IOException {}

  @Test
  void theLatestGrowthIsTakenWithItsGroups() {
    tells("a", null);
    tells("b", new Seen(0, 9, growing(GrowthStage.DONE, FIRST)));
    tells("c", new Seen(0, 7, growing(GrowthStage.COPYING, FIRST)));

    assertThat(ask()).isTrue();
    assertThat(decided()).isEqualTo(growing(GrowthStage.DONE, FIRST));
  }

  @Test
  void oneThatWasUnderWayIsCalledOffWithEveryAttemptThatWasLeft() {
    ALL.forEach(id -> tells(id, new Seen(0, 7, growing(GrowthStage.SEALING, FIRST))));

    assertThat(ask()).isTrue();
    Growth growth = requireNonNull(decided().growth());
    assertThat(growth.stage()).isEqualTo(GrowthStage.ABANDONED);
    assertThat(growth.attempt()).isGreaterThanOrEqualTo(Growth.MAX_FAILURES);
  }

  @Test
  void oneThatAnEarlierLossGaveUpOrAnotherClusterMadeIsNot() {
    left = Metadata.apply(left, new Update.TreatedAsRestored(new Eras(1, 0), "earlier", 0));
    Topology other = Topology.found("other", 1, 3, ALL.stream().map(Trio::contact).toList());
    tells("a", null);
    tells("b", new Seen(0, 9, growing(GrowthStage.DONE, FIRST)));
    tells("c", new Seen(1, 9, growing(GrowthStage.DONE, other)));

    assertThat(ask()).isTrue();
    assertThat(recall.latest()).isEqualTo(FIRST);
  }

  @Test
  void aCoordinatorThatIsHeardIsAskedAgainForLonger() {
    tells("a", null);
    tells("b", null);
    now = Recall.ABSENT_MILLIS;
    assertThat(ask()).isFalse();

    tells("c", new Seen(0, 9, growing(GrowthStage.DONE, FIRST)));
    assertThat(ask()).isTrue();
    assertThat(decided().shards()).isEqualTo(2);
  }

  @Test
  void oneThatIsDownIsWaitedForOnlyAWhile() {
    ALL.forEach(id -> tells(id, null));
    trio.cut("a", "c");
    trio.cut("b", "c");
    trio.pulse(100);
    assertThat(ask()).isFalse();

    now = Recall.ABSENT_MILLIS;
    assertThat(ask()).isTrue();
  }

  private boolean ask() {
    recall.askFor(left);
    trio.deliver();
    return recall.askFor(left);
  }

  private void tells(String id, @Nullable Seen seen) {
    trio.mesh(id).answer(LastTopology.QUESTION, _ -> completedFuture(new LastTopology.Told(seen)));
  }

  private Topology decided() {
    Decision decision = Decision.recallGrowth(left, recall.latest(), new ClusterClock(0, () -> 0));
    return Metadata.apply(left, requireNonNull(decision.update())).topology();
  }

  private static Topology growing(GrowthStage stage, Topology from) {
    return Placement.withGroupsFor(from, 2, ALL).with(new Growth(1, 1, 1, 2, stage, 0, 2, 0, null));
  }
}
