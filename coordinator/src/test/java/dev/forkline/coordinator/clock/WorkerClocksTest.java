package dev.forkline.coordinator.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.WorkerId;
import dev.forkline.transport.Peer;
import dev.forkline.transport.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WorkerClocksTest {
  private static final Map<WorkerId, Long> CLOCKS =
      Map.of(
          new WorkerId("w0", "a/2/0/0"), 0L,
          new WorkerId("w1", "b/2/0/0"), 1L,
          new WorkerId("w2", "c/2/0/0"), 2L);

  @Test
  void aWorkerBesideOneOfTheTwoHasNoSay() {
    List<Peer> linked = List.of(on("b", Role.COORDINATOR), on("c", Role.WORKER));

    assertThat(WorkerClocks.independent(CLOCKS, on("a", Role.COORDINATOR), linked))
        .containsExactly(2L);
  }

  @Test
  void aWorkerBesideBothHas() {
    Peer coordinator = on("a", Role.COORDINATOR);

    assertThat(WorkerClocks.independent(CLOCKS, coordinator, List.of(coordinator))).contains(0L);
  }

  private static Peer on(String machine, Role role) {
    return new Peer(machine, role, "z", machine + "/1/0/0");
  }
}
