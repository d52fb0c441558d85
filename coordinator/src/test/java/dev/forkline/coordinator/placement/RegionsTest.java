package dev.forkline.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A coordinator's id starts with its region. Those of w are witnesses. */
class RegionsTest {
  private static final int SHARDS = 24;

  @Test
  void noRegionHasAMajorityOnAnyMixOfMachinesThatAllowsIt() {
    for (int a = 1; a <= 5; a++) {
      for (int b = 1; b <= 4; b++) {
        for (int w = 1; w <= 3; w++) {
          for (int replicas : List.of(3, 5)) {
            if (replicas == 3 || Math.min(a, 2) + Math.min(b, 2) + Math.min(w, 2) >= 5) {
              assertThat(found(replicas, a, b, w).groups().values())
                  .as("%d replicas on %d+%d+%d", replicas, a, b, w)
                  .allMatch(it -> 2 * Collections.max(spread(it).values()) < it.members().size());
            }
          }
        }
      }
    }
  }

  @Test
  void eachGroupHasOneWitnessAndTwoZonesOfEachBigRegion() {
    Topology topology = found(5, 6, 6, 3);

    assertTwoTwoOne(topology);
    assertThat(topology.groups().values())
        .allMatch(
            group ->
                topology.contacts(group.members()).stream()
                        .map(it -> it.region() + it.zone())
                        .distinct()
                        .count()
                    == 5);
  }

  @Test
  void leadersSpreadEvenlyOverAllButTheWitnesses() {
    assertThat(leaders(found(5, 3, 3, 2)))
        .containsOnlyKeys("a0", "a1", "a2", "b0", "b1", "b2")
        .allSatisfy((_, shards) -> assertThat(shards).isEqualTo(4));
  }

  @Test
  void leadersKeepToTheNamedRegionUnlessNoneThereCanLead() {
    Topology topology = found(5, 2, 2, 1);

    assertThat(leaders(settle(leadIn(topology, "b")))).isEqualTo(Map.of("b0", 12L, "b1", 12L));
    for (String unfit : List.of("w", "nowhere")) {
      assertThat(leaders(settle(leadIn(settle(leadIn(topology, "b")), unfit))))
          .isEqualTo(Map.of("a0", 6L, "a1", 6L, "b0", 6L, "b1", 6L));
    }
  }

  @Test
  void ofMoreRegionsThanReplicasEachGroupHasOneWhereItIsToBeLed() {
    List<Contact> all = Stream.of("a", "b", "c", "d", "e").flatMap(it -> region(it, 1)).toList();

    assertThat(leaders(settle(leadIn(Topology.found("test", SHARDS, 3, all), "d"))))
        .containsOnlyKeys("d0");
  }

  @Test
  void noWitnessIsNamedToLeadWhileReplicasMove() {
    Topology topology = found(5, 3, 3, 1).removing("a0").removing("b0");

    for (int round = 0; round < 20; round++) {
      topology = Placement.next(topology.settled(), topology.staying());
      assertThat(leaders(topology)).doesNotContainKey("w0");
    }
  }

  @Test
  void aClusterInOneRegionTakesOnTwoMoreAndGoesToFiveReplicasWithoutClosing() {
    List<Contact> old = region("a", 3).map(it -> it.in(Formats.FIFTH)).toList();
    Topology topology = Topology.found("test", SHARDS, 3, old);
    assertThat(topology.objectionToReplicas(5)).contains("need five coordinators");
    for (Contact contact : coordinators(3, 3, 1)) {
      topology = topology.with(contact);
    }
    assertThat(topology.objectionToReplicas(5)).isNull();

    Topology raised = topology.with(new PlacementPolicy(List.of(), 5));

    assertThat(raised.copiesNeeded(7)).isEqualTo(3);
    assertTwoTwoOne(settle(raised));
    assertThat(raised.objectionToReplicas(3)).contains("only rise from 3 to 5");
    assertThat(topology.objectionToReplicas(4)).contains("only rise from 3 to 5");
    assertTwoTwoOne(Placement.withGroupsFor(settle(raised), 2 * SHARDS, raised.staying()));
  }

  @Test
  void aDeadMachineIsReplacedOnlyFromWhereThatLeavesNoMajority() {
    Topology spare = without(found(5, 3, 4, 1), "a0");
    Topology none = without(found(5, 2, 4, 1), "a0");

    assertTwoTwoOne(spare);
    assertThat(spare.groups().values()).noneMatch(group -> group.isHeldBy("a0"));
    assertThat(none.groups().values()).allMatch(group -> group.isHeldBy("a0"));
  }

  @Test
  void aLostRegionIsRebuiltInTheOthersAndGetsItsReplicasBack() {
    Topology rebuilt = without(found(5, 4, 4, 1), "a");

    assertThat(rebuilt.groups().values())
        .allMatch(group -> spread(group).equals(Map.of("b", 4L, "w", 1L)));
    assertThat(leaders(rebuilt)).isEqualTo(Map.of("b0", 6L, "b1", 6L, "b2", 6L, "b3", 6L));
    assertTwoTwoOne(settle(rebuilt));
    assertThat(without(found(3, 2, 2, 1), "a").groups().values())
        .noneMatch(group -> spread(group).containsKey("a") && group.members().size() == 3);
  }

  @Test
  void oneSpareMachineGivesEveryGroupAFourthReplicaThatIsUp() {
    assertThat(without(found(5, 3, 3, 1), "a").groups().values())
        .allMatch(group -> spread(group).equals(Map.of("a", 1L, "b", 3L, "w", 1L)));
  }

  @Test
  void theMetadataGroupIsRebuiltFirst() {
    Topology next =
        Placement.next(found(5, 2, 3, 1), List.of("b0", "b1", "b2", "w0"), List.of("a0", "a1"));

    assertThat(next.group(Topology.METADATA).moving()).isTrue();
  }

  @Test
  void aMoveIntoTheLostRegionIsWhatTheOnlySpareReplaces() {
    Topology grown = found(5, 2, 3, 1).with(contact("a", 2));
    Topology moving = Placement.next(grown, grown.staying());

    Topology next =
        Placement.next(moving, List.of("b0", "b1", "b2", "w0"), List.of("a0", "a1", "a2"));

    assertThat(moving.groups().values()).anyMatch(group -> group.members().contains("a2"));
    assertThat(next.groups().values()).noneMatch(group -> group.members().contains("a2"));
  }

  @Test
  void nothingIsRebuiltWithoutAMajority() {
    Topology topology = found(5, 2, 4, 1);

    assertThat(without(topology, "a", "w")).isEqualTo(topology);
  }

  @Test
  void aTopologyWithoutRegionsKeepsTheTextThatOlderLineagesHave() {
    Contact older = contact("w", 0).in(Formats.FIFTH);

    assertThat(older)
        .hasToString("Contact[id=w0, zone=z0, linkAddress=host:1, replicationAddress=host:2]");
    assertThat(Topology.found("test", 1, 1, List.of(older)).toString()).endsWith("moving=false]}]");
  }

  private static void assertTwoTwoOne(Topology topology) {
    assertThat(topology.groups().values())
        .allMatch(group -> spread(group).equals(Map.of("a", 2L, "b", 2L, "w", 1L)));
  }

  private static Topology leadIn(Topology topology, String region) {
    return topology.with(new PlacementPolicy(List.of(region), topology.policy().replicas()));
  }

  private static Topology settle(Topology topology) {
    return PlacementTest.settle(topology, topology.staying(), List.of());
  }

  /** Once the coordinators whose ids start so have been replaced, as far as they can be. */
  private static Topology without(Topology topology, String... prefixes) {
    var dead = new ArrayList<>(topology.staying());
    dead.removeIf(id -> Stream.of(prefixes).noneMatch(id::startsWith));
    var live = new ArrayList<>(topology.staying());
    live.removeAll(dead);
    return PlacementTest.settle(topology, live, dead);
  }

  private static Map<String, Long> spread(Assignment group) {
    return count(group.members().stream().map(id -> id.substring(0, 1)));
  }

  private static Map<String, Long> leaders(Topology topology) {
    return count(IntStream.range(0, SHARDS).mapToObj(shard -> topology.group(shard).leader()));
  }

  private static Map<String, Long> count(Stream<String> names) {
    return names.collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }

  static Topology found(int replicas, int a, int b, int w) {
    return Topology.found("test", SHARDS, replicas, coordinators(a, b, w));
  }

  private static List<Contact> coordinators(int a, int b, int w) {
    return Stream.of(region("a", a), region("b", b), region("w", w)).flatMap(it -> it).toList();
  }

  private static Stream<Contact> region(String name, int size) {
    return IntStream.range(0, size).mapToObj(number -> contact(name, number));
  }

  private static Contact contact(String region, int number) {
    Boolean witness = region.equals("w") ? true : null;
    return new Contact(region + number, "z" + number % 3, "host:1", "host:2", region, witness);
  }
}
