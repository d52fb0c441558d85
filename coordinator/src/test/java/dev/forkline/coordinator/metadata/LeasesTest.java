package dev.forkline.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeasesTest {
  private static final List<String> NODES = List.of("a", "b");

  @Test
  void aNewLeaderOutwaitsTheLeaseThatASilentNodeMayHold() {
    var leases = new Leases(1_000);
    leases.acknowledged("a", 7);

    assertThat(leases.haveReached(NODES, 7, 1_000 + Sync.LEASE_MILLIS)).isFalse();
    assertThat(leases.haveReached(NODES, 7, 1_001 + Sync.LEASE_MILLIS)).isTrue();
  }

  @Test
  void acknowledgementsEndTheWaitAtOnce() {
    var leases = new Leases(0);
    NODES.forEach(node -> leases.acknowledged(node, 7));

    assertThat(leases.haveReached(NODES, 7, 1)).isTrue();
    assertThat(leases.haveReached(NODES, 8, 1)).isFalse();
  }

  @Test
  void aLeaderThatCanNoLongerCommitGrantsNothingNew() {
    var leases = new Leases(0);
    assertThat(leases.grant("a", 0)).isZero();
    leases.confirmed(100);

    assertThat(leases.grant("a", 600)).isEqualTo(Sync.LEASE_MILLIS - 500);
    assertThat(leases.grant("a", 100 + Sync.LEASE_MILLIS)).isZero();
  }

  @Test
  void aNodeThatHasJustDiedHoldsUpAChangeOnlyUntilItsLeaseEnds() {
    var leases = new Leases(0);
    leases.confirmed(10_000);
    leases.acknowledged("a", 7);
    leases.grant("b", 10_000);

    assertThat(leases.haveReached(NODES, 7, 10_000 + Sync.LEASE_MILLIS)).isFalse();
    assertThat(leases.haveReached(NODES, 7, 10_001 + Sync.LEASE_MILLIS)).isTrue();
  }
}
