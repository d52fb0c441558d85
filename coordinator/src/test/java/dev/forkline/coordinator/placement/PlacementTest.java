package dev.forkline.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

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

  private static Topology settle(Topology start, List<String> healthy) {
    Topology topology = start;
    for (int round = 0; round < 1_000; round++) {
      Topology next = Placement.next(topology, healthy);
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
    assertThat(topology.groups().values())
        .allMatch(group -> Set.copyOf(group.members()).size() == replicas)
        .allMatch(group -> group.members().contains(group.leader()));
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
}
