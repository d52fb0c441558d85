package dev.forkline.coordinator.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.WorkerId;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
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
    List<Peer> linked = List.of(on("b", NodeRole.COORDINATOR), on("c", NodeRole.WORKER));

    assertThat(WorkerClocks.of(CLOCKS, on("a", NodeRole.COORDINATOR), linked))
        .isEqualTo(new WorkerClocks(List.of(2L), List.of()));
  }

  @Test
  void norHasOneThereWithLocksOrAnotherUserOrContainer() {
    Map<WorkerId, Long> clocks =
        Map.of(
            new WorkerId("locks", "a.2049.77/lock/0/0"), 0L,
            new WorkerId("user", "a.1.1.1001/2/0/0"), 1L,
            new WorkerId("container", "b.9.1.1000/1/0/0"), 2L,
            new WorkerId("elsewhere", "c.1.1.1000/2/0/0"), 3L);
    List<Peer> linked = List.of(on("b.1.1.1000", NodeRole.COORDINATOR));

    assertThat(WorkerClocks.of(clocks, on("a.1.1.1000", NodeRole.COORDINATOR), linked))
        .isEqualTo(new WorkerClocks(List.of(3L), List.of()));
  }

  @Test
  void aWorkerBesideBothHas() {
    Peer coordinator = on("a", NodeRole.COORDINATOR);

    assertThat(WorkerClocks.of(CLOCKS, coordinator, List.of(coordinator)).besideAll())
        .containsExactly(0L);
  }

  private static Peer on(String machine, NodeRole role) {
    return new Peer(machine, role, "z", machine + "/1/0/0");
  }
}
