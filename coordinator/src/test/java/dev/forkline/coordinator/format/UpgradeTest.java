package dev.forkline.coordinator.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.format.Upgrade.View;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradeTest {
  private static final List<String> MEMBERS = List.of("c0", "c1");
  private static final View SETTLED = new View(List.of(), Upgrade.SETTLE_MILLIS, true);

  @Test
  void itEndsWhenEveryNodeReadsTheFormat() {
    assertThat(Upgrade.objection(MEMBERS, Map.of("c0", SETTLED, "c1", SETTLED))).isNull();
  }

  @Test
  void anOlderWorkerThatOnlyOneCoordinatorHearsHoldsItBack() {
    var hearsOlder = new View(List.of("w7"), 0, true);

    assertThat(Upgrade.objection(MEMBERS, Map.of("c0", SETTLED, "c1", hearsOlder))).contains("w7");
  }

  @Test
  void aCoordinatorThatIsDownMayComeBackOlder() {
    assertThat(Upgrade.objection(MEMBERS, Map.of("c0", SETTLED))).contains("c1");
  }

  @Test
  void olderWorkersThatAreStillRediallingAreNotShutOut() {
    var justStarted = new View(List.of(), 500, true);
    var deserted = new View(List.of(), Upgrade.SETTLE_MILLIS, false);

    assertThat(Upgrade.objection(MEMBERS, Map.of("c0", SETTLED, "c1", justStarted))).isNotNull();
    assertThat(Upgrade.objection(MEMBERS, Map.of("c0", deserted, "c1", deserted))).isNotNull();
  }
}
