package dev.forkline.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.growth.Growth;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void aClusterOfAnySizeIsFoundedInBalance() {
    for (int size = 1; size <= 24; size++) {
      Topology topology = found(size, 1, 3);
      assertBalanced(topology, Math.min(size, 3));
      assertThat(Placement.next(topology, topology.staying())).isEqualTo(topology);
    }
  }

  @Test
  void threeGrowToTwentyFourAndShrinkBackInBalanceOverThreeZones() {
    Topology topology = found(3, 3, 3);
    for (int size : new int[] {6, 12, 24}) {
      for (int i = 0; i < size; i++) {
        topology = topology.with(contact(i, 3));
      }
      topology = settle(topology, topology.staying());
      assertBalanced(topology, 3);
      assertZones(topology, 3);
    }
    for (int i = 0; i < 21; i++) {
      topology = topology.removing("c" + i);
    }
    topology = settle(topology, topology.staying());
    assertThat(topology.coordinators()).containsOnlyKeys("c21", "c22", "c23");
    assertBalanced(topology, 3);
  }

  @Test
  void aFourthCoordinatorIsSentOnlyItsShare() {
    Topology before = found(3, 1, 3);
    Topology after = settle(before.with(contact(3, 1)), List.of("c0", "c1", "c2", "c3"));

    assertThat(after.groups().values().stream().mapToLong(Assignment::moves).sum()).isEqualTo(18);
  }

  @Test
  void spreadingOverZonesComesBeforeAnEvenLoad() {
    Topology topology = found(5, 1, 3).with(new Contact("far", "elsewhere", "far:1", "far:2"));

    assertZones(settle(topology, topology.staying()), 2);
  }

  @Test
  void fiveReplicasAreReachedOneAtATime() {
    Topology topology = found(1, 1, 5);
    for (int i = 1; i < 7; i++) {
      topology = topology.with(contact(i, 1));
    }

    assertBalanced(settle(topology, topology.staying()), 5);
  }

  @Test
  void nothingMovesForBalanceWhileAMemberIsDown() {
    Topology topology = found(3, 1, 3).with(contact(3, 1));

    assertThat(Placement.next(topology, List.of("c1", "c2", "c3"))).isEqualTo(topology);
  }

  @Test
  void removingANewcomerThatDiedCallsItsMovesOff() {
    Topology grown = found(3, 1, 3).with(contact(3, 1));
    Topology moving = Placement.next(grown, grown.staying());
    Topology back = Placement.next(moving.removing("c3"), List.of("c0", "c1", "c2"));

    assertThat(back.group(0).members()).containsExactlyInAnyOrder("c0", "c1", "c2");
    assertThat(back.arrived(0, moving.group(0).moves()).group(0).moving()).isTrue();
    assertThat(settle(back, back.staying()).coordinators()).doesNotContainKey("c3");
  }

  @Test
  void aCoordinatorThatTheShardsNeedCannotBeRemoved() {
    assertThat(found(3, 1, 3).objectionToRemoving("c0")).contains("Start another first");
    assertThat(found(4, 1, 3).objectionToRemoving("c0")).isNull();
    assertThat(found(4, 1, 3).objectionToRemoving("c9")).contains("No coordinator is called");
  }

  @Test
  void theMetadataGroupKeepsThreeReplicasWhereFiveWouldPutAMajorityInOneZone() {
    Topology topology = found(3, 3, 3).with(contact(3, 3)).with(contact(6, 3));
    topology = settle(topology, topology.staying());
    assertThat(topology.group(Topology.METADATA).members()).hasSize(3);

    topology = topology.with(contact(4, 3));
    assertThat(settle(topology, topology.staying()).group(Topology.METADATA).members())
        .hasSize(5)
        .contains("c1", "c2", "c4");
  }

  @Test
  void oneOfFiveCanBeRemovedAndTheMetadataGroupShrinks() {
    Topology topology = found(5, 1, 3);
    assertThat(topology.objectionToRemoving("c0")).isNull();

    assertBalanced(settle(topology.removing("c0"), topology.staying()), 3);
  }

  @Test
  void aDeadCoordinatorsReplicasAreRebuiltInItsZoneAFewAtATimeAndComeBackWithIt() {
    Topology topology = found(6, 3, 3);
    List<String> live = List.of("c1", "c2", "c3", "c4", "c5");
    assertThat(Placement.next(topology, live, List.of("c0")).groups().values())
        .filteredOn(Assignment::moving)
        .hasSize(Placement.MAX_REPAIRS);

    Topology mended = settle(topology, live, List.of("c0"));
    assertThat(mended.groups().values()).noneMatch(group -> group.isHeldBy("c0"));
    assertZones(mended, 3);
    assertBalanced(settle(mended, mended.staying()), 3);
  }

  @Test
  void aDeadZoneIsNotRebuiltAsAMajorityInAnother() {
    Topology topology = found(9, 3, 3);
    List<String> live = List.of("c1", "c2", "c4", "c5", "c7", "c8");

    assertZones(settle(topology, live, List.of("c0", "c3", "c6")), 3);
    assertThat(settle(topology.removing("c0"), live).coordinators()).containsKey("c0");
  }

  @Test
  void nothingIsRebuiltWithoutASpareOrWhileAnotherMemberRestarts() {
    Topology three = found(3, 1, 3);
    assertThat(Placement.next(three, List.of("c1", "c2"), List.of("c0"))).isEqualTo(three);

    Topology seven = found(7, 1, 5);
    Topology next = settle(seven, List.of("c2", "c3", "c4", "c5", "c6"), List.of("c0"));
    seven
        .groups()
        .forEach(
            (number, group) -> {
              if (group.members().contains("c1")) {
                assertThat(next.group(number).members()).isEqualTo(group.members());
              }
            });
  }

  @Test
  void aMoveToANewcomerThatDiedIsCalledOffByItself() {
    Topology grown = found(3, 1, 3).with(contact(3, 1));
    Topology moving = Placement.next(grown, grown.staying());

    Topology back = Placement.next(moving, List.of("c0", "c1", "c2"), List.of("c3"));

    assertThat(back.groups().values()).noneMatch(group -> group.members().contains("c3"));
  }

  @Test
  void aRemovalThatWouldLeaveNoLiveMajorityWaitsUntilTheDeadAreRemovedToo() {
    List<String> living = List.of("c0", "c1", "c2");
    Topology five = found(5, 1, 3);

    Topology waiting = settle(five.removing("c2"), living);

    assertThat(waiting.group(Topology.METADATA)).isEqualTo(five.group(Topology.METADATA));
    Topology settled =
        settle(
            waiting.with(contact(5, 1)).removing("c3").removing("c4"),
            List.of("c0", "c1", "c2", "c5"));
    assertThat(settled.group(Topology.METADATA).members())
        .containsExactlyInAnyOrder("c0", "c1", "c5");
  }

  private static Topology settle(Topology start, List<String> healthy) {
    return settle(start, healthy, List.of());
  }

  @Test
  void theMetadataGroupHasAllItsReplicasBeforeAShardLeavesItsFounder() {
    Topology topology = found(1, 3, 3).with(contact(1, 3)).with(contact(2, 3));
    while (topology.group(Topology.METADATA).copies() < 3) {
      topology = Placement.next(topology, topology.staying()).settled();
      assertThat(topology.group(0).members()).hasSize(1);
    }
  }

  static Topology settle(Topology start, List<String> healthy, List<String> dead) {
    Topology topology = start;
    for (int round = 0; round < 1_000; round++) {
      Topology next = Placement.next(topology, healthy, dead);
      for (int group : next.groups().keySet()) {
        var newcomers = new HashSet<>(next.group(group).members());
        topology.group(group).members().forEach(newcomers::remove);
        assertThat(newcomers).hasSizeLessThanOrEqualTo(1);
        next = next.arrived(group, next.group(group).moves());
      }
      if (next.equals(topology)) {
        return next;
      }
      topology = next;
    }
    throw new AssertionError("The moves never end");
  }

  private static void assertBalanced(Topology topology, int replicas) {
    int metadataReplicas = topology.staying().size() >= 5 ? 5 : replicas;
    topology
        .groups()
        .forEach(
            (number, group) -> {
              assertThat(Set.copyOf(group.members()))
                  .hasSize(number == Topology.METADATA ? metadataReplicas : replicas)
                  .contains(group.leader());
            });
    assertEven(topology, (group, id) -> group.members().contains(id));
    assertEven(topology, (group, id) -> group.leader().equals(id));
  }

  private static void assertEven(Topology topology, BiPredicate<Assignment, String> has) {
    List<Long> counts =
        topology.staying().stream()
            .map(id -> IntStream.range(0, 24).filter(s -> has.test(topology.group(s), id)).count())
            .toList();
    assertThat(Collections.max(counts) - Collections.min(counts)).as("%s", counts).isLessThan(2);
  }

  private static void assertZones(Topology topology, int zones) {
    for (Assignment group : topology.groups().values()) {
      assertThat(group.members().stream().map(id -> topology.coordinator(id).zone()).distinct())
          .hasSize(zones);
    }
  }

  private static Topology found(int size, int zones, int replicas) {
    return Topology.found(
        "test", 24, replicas, IntStream.range(0, size).mapToObj(i -> contact(i, zones)).toList());
  }

  private static Contact contact(int number, int zones) {
    return new Contact("c" + number, "zone" + number % zones, "host:1", "host:2");
  }

  @Test
  void aJoinerWhoseConfigNamesOnlyTheFounderTrustsNoSingleDisk() {
    Topology alone = found(1, 3, 3);

    assertThat(alone.commitsSafely(1, 1)).isTrue();
    assertThat(alone.with(contact(1, 3)).commitsSafely(1, 1)).isFalse();
    assertThat(alone.with(contact(1, 3)).commitsSafely(2, 1)).isTrue();
    assertThat(found(2, 3, 1).commitsSafely(1, 1)).isTrue();
  }

  /** An earlier release could leave it so. */
  @Test
  void aGroupThatLostItsMajorityBeforeItWasFoundedIsPlacedAnew() {
    Topology first =
        Topology.found("test", 1, 3, List.of(contact(0, 3), contact(1, 3), contact(2, 3)));
    Topology stuck =
        Placement.withGroupsFor(first, 2, first.staying())
            .with(Growth.begin(null, 1, 2, 0).abandoned("cancelled", 0))
            .with(contact(4, 3))
            .with(contact(5, 3))
            .removing(contact(1, 3).id())
            .removing(contact(2, 3).id());

    Topology anew = Placement.withLostGroupsAnew(stuck, stuck.staying(), List.of());

    assertThat(anew.group(1).members()).containsExactlyInAnyOrderElementsOf(stuck.staying());
    assertThat(anew.groupName(1).generation()).isEqualTo(1);
    assertThat(anew.group(0)).as("one that is founded").isEqualTo(stuck.group(0));
    assertThat(Placement.withLostGroupsAnew(anew, anew.staying(), List.of())).isEqualTo(anew);
    assertThat(Placement.withLostGroupsAnew(stuck, stuck.coordinators().keySet(), List.of()))
        .as("while they still run")
        .isEqualTo(stuck);
  }

  @Test
  void unusedShardsThatCannotEndTheirMovesHoldUpNoRepair() {
    Topology first =
        Topology.found("test", 2, 3, List.of(contact(0, 3), contact(1, 3), contact(2, 3)));
    Topology stuck =
        Placement.withGroupsFor(first, 12, first.staying())
            .with(new Growth(1, 2, 2, 12, Growth.GrowthStage.ABANDONED, 0, 12, 0, "cancelled"))
            .with(contact(5, 3))
            .removing("c2");
    stuck = Placement.next(stuck, stuck.staying()).settled();
    stuck = Placement.next(stuck, stuck.staying()).with(contact(4, 3));
    assertThat(stuck.groups().values()).filteredOn(Assignment::moving).hasSize(Placement.MAX_MOVES);
    List<String> alive = List.of("c0", "c4", "c5");

    for (Topology next :
        List.of(
            Placement.next(stuck.removing("c1"), alive),
            Placement.next(stuck, alive, List.of("c1")))) {
      assertThat(next.group(Topology.METADATA).members()).hasSameElementsAs(alive);
      assertThat(next.group(0).members()).hasSameElementsAs(alive);
    }
  }

  @Test
  void anUnusedShardThatLostItsMajorityIsPlacedAnewBetweenTwoGrowths() {
    Topology first =
        Topology.found("test", 1, 3, List.of(contact(0, 3), contact(1, 3), contact(2, 3)));
    var cancelled = new Growth(1, 1, 1, 4, Growth.GrowthStage.ABANDONED, 0, 4, 0, "cancelled");
    Topology moving =
        Placement.withGroupsFor(first, 4, first.staying())
            .with(cancelled)
            .with(contact(5, 3))
            .removing("c2");
    moving = Placement.next(moving, moving.staying()).settled().with(contact(4, 3));
    moving = moving.arrived(1, moving.group(1).moves());
    Topology stuck = moving.removing("c1");
    List<String> alive = stuck.staying();

    Topology anew = Placement.withLostUnusedGroupsAnew(stuck, alive, List.of());

    assertThat(anew.groups().keySet().stream().filter(group -> !anew.isFounded(group)))
        .containsExactly(2, 3);
    assertThat(anew.generations()).isEqualTo(2);
    assertThat(anew.group(2).members()).hasSameElementsAs(alive);
    assertThat(anew.group(1)).as("one that had arrived").isEqualTo(stuck.group(1));
    assertThat(Placement.withLostUnusedGroupsAnew(anew, alive, List.of())).isEqualTo(anew);
    assertThat(Placement.withLostUnusedGroupsAnew(moving, moving.staying(), List.of()))
        .as("after one loss")
        .isEqualTo(moving);
    Topology copying = stuck.with(Growth.begin(cancelled, 1, 4, 0));
    assertThat(Placement.withLostUnusedGroupsAnew(copying, alive, List.of())).isEqualTo(copying);
    assertThat(copying.knowsTheChildOf(2, 2)).isTrue();
    assertThat(stuck.knowsTheChildOf(2, 2)).as("a node that has heard of neither").isFalse();
  }

  @Test
  void anAssignmentKeepsTheTextThatOlderLineagesHave() {
    assertThat(Assignment.first(List.of("a"), "a", null))
        .hasToString("Assignment[members=[a], outgoing=[], leader=a, moves=0, moving=false]");
  }
}
