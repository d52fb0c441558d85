package dev.forkline.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.NamespaceQuota;
import dev.forkline.core.state.Priority;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes, two shards, and a quota of ten live workflows. */
class LiveCountsTest {
  private final List<Node> nodes = new ArrayList<>();
  private long now;
  private int shards = 2;
  private @Nullable NamespaceQuota quota = new NamespaceQuota(10, null);

  private final class Node {
    final QuotaKeeper keeper =
        new QuotaKeeper(_ -> {}, this::tell, () -> 2, () -> shards, _ -> quota);
    final AdmissionController admission = new AdmissionController(() -> now, keeper);

    Node() {
      nodes.add(this);
    }

    private void tell(LiveCounts.Census census) {
      nodes.stream().filter(it -> !it.equals(this)).forEach(it -> it.keeper.counts.hear(census));
    }

    LiveCounts.Seat lead(int shard, long term, int live) {
      LiveCounts.Seat seat = admission.seat(shard, term);
      add(seat, live);
      seat.onLoaded();
      return seat;
    }

    void add(LiveCounts.Seat seat, int change) {
      seat.add("team", change);
      admission.live("team", change);
    }

    int fill(LiveCounts.Seat seat) {
      int taken = 0;
      for (; taken < 100 && admission.refusal("team", Priority.NORMAL) == null; taken++) {
        add(seat, 1);
      }
      return taken;
    }
  }

  private void pass(long millis) {
    for (long end = now + millis; now < end; now += Gauges.EVERY_MILLIS) {
      nodes.forEach(node -> node.admission.read(Load.NONE, false));
    }
  }

  @Test
  void aShardWithNoLeaderKeepsItsCount() {
    var staying = new Node();
    var dying = new Node();
    LiveCounts.Seat seat = staying.lead(0, 1, 0);
    assertThat(dying.fill(dying.lead(1, 1, 0))).isEqualTo(10);

    nodes.remove(dying);
    pass(60_000);
    assertThat(staying.fill(seat)).isZero();

    staying.lead(1, 2, 7);
    assertThat(staying.fill(seat)).isEqualTo(3);
  }

  @Test
  void soDoesOneThatItsLeaderHasLetGo() {
    var node = new Node();
    LiveCounts.Seat kept = node.lead(0, 1, 0);
    LiveCounts.Seat moving = node.lead(1, 1, 10);

    moving.end();
    node.add(moving, -10);

    assertThat(node.fill(kept)).isZero();
  }

  @Test
  void afterARestartNothingIsTakenUntilEveryShardHasCounted() {
    var first = new Node();
    LiveCounts.Seat seat = first.lead(0, 2, 4);
    assertThat(first.fill(seat)).isZero();

    new Node().lead(1, 2, 5);
    assertThat(first.fill(seat)).isOne();
  }

  @Test
  void aNewQuotaCountsWhatIsLiveOnOtherNodesAtOnce() {
    quota = null;
    var node = new Node();
    LiveCounts.Seat seat = node.lead(0, 1, 0);
    new Node().lead(1, 1, 8);

    nodes.forEach(each -> each.keeper.expect(_ -> true));
    quota = new NamespaceQuota(10, null);

    assertThat(node.fill(seat)).isEqualTo(2);
  }

  @Test
  void aDeposedLeadersCountIsPassedOver() {
    var stale = new Node();
    var real = new Node();
    stale.lead(0, 1, 0);
    LiveCounts.Seat other = real.lead(1, 1, 0);
    real.lead(0, 2, 10);
    pass(2_000);

    assertThat(real.fill(other)).isZero();
  }

  private void heed(int count, boolean isSealing) {
    shards = count;
    nodes.forEach(node -> node.keeper.heed(count, isSealing));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acrossAGrowthEachWorkflowCountsOnce(boolean parentIsFirst) {
    var here = new Node();
    var there = new Node();
    heed(2, false);
    var parents = List.of(here.lead(0, 1, 5), there.lead(1, 1, 2));
    heed(2, true);
    parents.forEach(LiveCounts.Seat::end);
    heed(4, false);

    LiveCounts.Seat first = here.lead(parentIsFirst ? 0 : 2, 2, 3);
    assertThat(here.fill(first)).as("while the others have not counted").isEqualTo(3);

    here.add(first, -2);
    there.lead(3, 2, 1);
    there.lead(parentIsFirst ? 2 : 0, 2, 2);
    assertThat(here.fill(first)).as("while only a parent has not").isEqualTo(2);

    there.lead(1, 2, 0);
    assertThat(here.fill(first)).isOne();
  }
}
