package dev.forkline.coordinator.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.growth.Growth;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Where a pool's gateway sends a worker's report. */
class HoldersOfCallTest {
  @Test
  void aCallOfAnEarlierTermMayBeWithAnyHeirOnceTheClusterHasGrown() throws IOException {
    try (var trio = new Trio()) {
      Mesh gateway = trio.mesh("a");
      gateway.claim(0, 5);
      trio.mesh("b").claim(2, 6);
      trio.mesh("c").claim(3, 6);
      trio.pulse(2);
      assertThat(gateway.holdersOfCall(0, 4)).containsExactly("a");

      var grown = new Growth(1, 2, 2, 4, Growth.GrowthStage.DONE, 0, 4, 0, null);
      gateway.countOn(Topology.found("test", 2, 3, gateway.contacts()).with(grown));
      assertThat(gateway.holdersOfCall(0, 4)).containsExactly("a", "b");
      assertThat(gateway.holdersOfCall(0, 5)).containsExactly("a");
    }
  }
}
