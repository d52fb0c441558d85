package dev.forkline.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.NamespaceQuota;
import dev.forkline.core.state.Priority;
import dev.forkline.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class QuotaKeeperTest {
  private static final int NODES = 3;

  private final List<QuotaKeeper> keepers = new ArrayList<>();
  private final List<AdmissionController> doors = new ArrayList<>();
  private final Random random = new Random(1);
  private @Nullable NamespaceQuota quota;
  private long now;
  private int messages;

  QuotaKeeperTest() {
    for (int i = 0; i < NODES; i++) {
      int self = i;
      keepers.add(
          new QuotaKeeper(
              count -> tell(self, count),
              _ -> {},
              () -> NODES,
              () -> 0,
              name -> name.equals("team") ? quota : null));
      doors.add(new AdmissionController(() -> now, keepers.getLast()));
    }
  }

  @Test
  void liveWorkflowsAreCountedAcrossNodes() {
    quota = new NamespaceQuota(50, null);

    assertThat(submit(200)).isEqualTo(50);
    assertThat(doors.getFirst().refusal("team", Priority.HIGH)).contains("quota of 50 live");
    assertThat(doors.getFirst().refusal("other", Priority.LOW)).isNull();

    doors.getLast().live("team", -1);
    assertThat(submit(200)).isEqualTo(1);
  }

  @Test
  @KnownBug("quota-race")
  void twoNodesDoNotBothTakeTheLastPlace() {
    quota = new NamespaceQuota(1, null);

    assertThat(doors).filteredOn(door -> door.refusal("team", Priority.NORMAL) == null).hasSize(1);
  }

  @Test
  void theRateHoldsForTheWholeCluster() {
    quota = new NamespaceQuota(null, 0.5);
    int taken = 0;
    for (int i = 0; i < 100; i++) {
      taken += submit(20);
      pass(NODES);
    }
    assertThat(taken).isEqualTo(10);
  }

  @Test
  void aQuotaCountsWorkflowsThatWereLiveBeforeItAndCanBeLifted() {
    submit(30);
    quota = new NamespaceQuota(40, null);
    pass(NODES);
    assertThat(submit(30)).isEqualTo(10);

    quota = null;
    assertThat(submit(30)).isEqualTo(30);
  }

  @Test
  void aDeadNodesWorkflowsAreNotCountedTwiceForLong() {
    quota = new NamespaceQuota(10, null);
    doors.getLast().live("team", 9);
    doors.getFirst().live("team", 9);
    for (int i = 0; i < 10; i++) {
      pass(NODES - 1);
    }
    assertThat(doors.get(1).refusal("team", Priority.NORMAL)).isNull();
  }

  @Test
  void farFromItsQuotaANamespaceCausesFewMessages() {
    quota = new NamespaceQuota(100_000, 100_000.0);

    assertThat(submit(3_000)).isEqualTo(3_000);
    assertThat(messages).isZero();
  }

  private void tell(int from, QuotaKeeper.Count count) {
    messages++;
    for (int to = 0; to < NODES; to++) {
      if (to != from) {
        keepers.get(to).hear("c" + from, count, now);
      }
    }
  }

  private int submit(int workflows) {
    int taken = 0;
    for (int i = 0; i < workflows; i++) {
      AdmissionController admission = doors.get(random.nextInt(NODES));
      if (admission.refusal("team", Priority.NORMAL) == null) {
        admission.live("team", 1);
        taken++;
      }
    }
    return taken;
  }

  private void pass(int livingNodes) {
    now += Gauges.EVERY_MILLIS;
    doors.subList(0, livingNodes).forEach(admission -> admission.read(Load.NONE, false));
  }
}
