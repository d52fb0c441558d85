package dev.forkline.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Placement;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.growth.Growth.GrowthStage;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.GroupStatus.Role;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Shard 0 is moving from c to d, and c is asked whether another node may be stopped. */
class ReadinessTest {
  private static final Topology THREE =
      Topology.found("test", 1, 3, Stream.of("a", "b", "c").map(ReadinessTest::contact).toList());
  private static final Topology MOVING =
      Placement.next(THREE.with(contact("d")), List.of("a", "b", "d"), List.of("c"));
  private static final Topology MOVED = arrived(arrived(MOVING, 0), Topology.METADATA);

  @Test
  void aReplicaThatMayBeShortOfDataCountsUntilTheMoveHasEnded() {
    assertThat(behind(Role.RECOVERING, MOVING))
        .isEqualTo("Shard 0: something. " + GroupStatus.START_OR_RECOVER);
    assertThat(behind(Role.STOPPED, MOVING)).isEqualTo("Shard 0: something");
    assertThat(behind(Role.RECOVERING, MOVED)).isNull();
  }

  @Test
  void soDoesOneThatWasWiped() {
    assertThat(Readiness.replicaMissing("c", List.of(), MOVING))
        .isEqualTo("Shard 0: waiting to be sent a replica");
    assertThat(Readiness.replicaMissing("c", List.of(), MOVED)).isNull();
  }

  @Test
  void aSoundReplicaThatIsLetGoDoesNotMakeItsNodeUnready() {
    assertThat(behind(Role.FOLLOWER, MOVING)).isNull();
    assertThat(behind(Role.FOLLOWER, THREE)).isEqualTo("Shard 0: something");
  }

  @Test
  void onlyAReplicaThatStaysKeepsItsNodeFromLeading() {
    var clock = new ClusterClock(0, () -> 0);
    clock.align(1);

    assertThat(Readiness.allowsLeading("c", unready(Role.RECOVERING), MOVING, true, clock))
        .isTrue();
    assertThat(Readiness.allowsLeading("c", List.of(), MOVING, true, clock)).isTrue();
    assertThat(Readiness.allowsLeading("b", unready(Role.RECOVERING), MOVING, true, clock))
        .isFalse();
  }

  @Test
  void aNewcomerDoesNotWaitForTheMoveOfAnUnusedShard() {
    var clock = new ClusterClock(0, () -> 0);
    clock.align(1);
    Topology cancelled =
        Placement.withGroupsFor(THREE, 2, THREE.staying())
            .with(new Growth(1, 1, 1, 2, GrowthStage.ABANDONED, 0, 2, 0, "cancelled"));
    Topology moving =
        Placement.next(cancelled.with(contact("d")).removing("c"), List.of("a", "b", "d"));
    List<GroupStatus> inUse = List.of(ready(0), ready(Topology.METADATA));

    assertThat(Readiness.replicaMissing("d", inUse, moving)).isNull();
    assertThat(Readiness.allowsLeading("d", inUse, moving, true, clock)).isTrue();
    assertThat(Readiness.replicaMissing("d", inUse, arrived(moving, 1)))
        .isEqualTo("Shard 1: waiting to be sent a replica");
  }

  private static GroupStatus ready(int group) {
    return new GroupStatus(group, Role.FOLLOWER, "a", 1, 1, List.of(), true, "", Map.of());
  }

  private static @Nullable String behind(Role role, Topology topology) {
    return Readiness.replicaBehind("c", unready(role), topology);
  }

  private static List<GroupStatus> unready(Role role) {
    return List.of(new GroupStatus(0, role, null, 1, 1, List.of(), false, "something", Map.of()));
  }

  private static Topology arrived(Topology topology, int group) {
    return topology.arrived(group, topology.group(group).moves());
  }

  private static Contact contact(String id) {
    return new Contact(id, "z", id + ":1", id + ":2");
  }
}
