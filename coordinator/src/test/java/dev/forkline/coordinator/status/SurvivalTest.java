package dev.forkline.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.PlacementPolicy;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.state.WorkerId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A coordinator's id is its region and its zone. */
class SurvivalTest {
  private final Topology stretched = found(5, "a1", "a2", "b1", "b2", "w1");

  @Test
  void anyRegionOfThreeMayBeLostWhileAllAreUp() {
    Survival survival = Survival.of(stretched, stretched.staying());

    assertThat(survival.regionsThatMayBeLost()).containsExactly("a", "b", "w");
    assertThat(survival.warnings()).isEmpty();
  }

  @Test
  void oneMachineThatIsDownMakesTheOtherBigRegionIndispensable() {
    Survival survival = Survival.of(stretched, List.of("a2", "b1", "b2", "w1"));

    assertThat(survival.regionsThatMayBeLost()).containsExactly("a", "w");
    assertThat(survival.warnings())
        .containsExactly("The loss of region b would stop 3 of 3 groups.");
  }

  @Test
  void aRegionOrAZoneWithAMajorityIsNamed() {
    Topology two = found(3, "a1", "a1x", "b2");

    assertThat(Survival.of(two, two.staying()).warnings())
        .containsExactly(
            "The loss of region a would stop 3 of 3 groups. It has the majority of 3, whose latest steps may be nowhere else.",
            "The loss of zone 1 of a would stop 3 of 3 groups. It has the majority of 3, whose latest steps may be nowhere else.");
  }

  @Test
  void aClusterInOnePlaceIsNotWarnedOfIt() {
    Topology one = found(3, "a1", "a1x", "a1y");
    Survival survival = Survival.of(one, one.staying());

    assertThat(survival.regionsThatMayBeLost()).isEmpty();
    assertThat(survival.warnings()).isEmpty();
  }

  @Test
  void workersInOneRegionAndLeadersInNoneAreWarnedOf() {
    Topology mistyped = stretched.with(new PlacementPolicy(List.of("A"), 5));
    var worker = new NodeStatus.Worker(new WorkerId("w0", "1"), 0, false, "a");

    assertThat(Survival.of(mistyped, List.of(), List.of(worker)).warnings())
        .containsExactly(
            "Every worker is in region a, so its loss would stop all calls.",
            "Leaders are to be in A, where no coordinator may lead.");
  }

  private static Topology found(int replicas, String... ids) {
    List<Contact> all =
        Stream.of(ids)
            .map(id -> new Contact(id, id.substring(1, 2), "h:1", "h:2", id.substring(0, 1), null))
            .toList();
    return Topology.found("test", 2, replicas, all);
  }

  @Test
  void withARegionLostNoReplicaIsSpare() {
    Survival survival = Survival.of(stretched, List.of("b1", "b2", "w1"));

    assertThat(survival.regionsThatMayBeLost()).containsExactly("a");
    assertThat(survival.warnings())
        .first()
        .isEqualTo("3 of 3 groups have no replica to spare. Restart no coordinator.");
  }
}
