package dev.forkline.coordinator.workers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.peers.Trio;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerOrderTest {
  private final List<WorkerLink> workers =
      IntStream.range(0, 600)
          .mapToObj(i -> new Peer("w" + i, NodeRole.WORKER, "z", "1"))
          .map(peer -> new WorkerLink(new Trio.Wire(peer, _ -> {}), (_, _) -> {}))
          .toList();
  private final WorkerOrder order = new WorkerOrder("c0", workers);
  private ToIntFunction<WorkerLink> lateness = _ -> 0;
  private int usualLateMillis;

  @Test
  void aWorkerThatAloneIsLateGetsLess() {
    WorkerLink starved = order.workers().getFirst();
    lateness = worker -> worker.equals(starved) ? 600 : 0;

    IntStream.range(0, 10).forEach(_ -> beat(4_000, _ -> 500));

    assertThat(beat(4_000, _ -> 500)).doesNotContainKey(starved);
  }

  @Test
  void workersThatAreAllLateAreStillPacked() {
    lateness = _ -> 600;
    usualLateMillis = 600;

    IntStream.range(0, 10).forEach(_ -> beat(4_000, _ -> 500));

    assertThat(beat(4_000, _ -> 500)).hasSizeBetween(8, 11);
  }

  @Test
  void aFewCallsAreSpreadOverThreeWorkers() {
    assertThat(beat(60, _ -> 500)).hasSize(3);
  }

  @Test
  void aSuddenPeakIsSpreadWidelyAndThenPackedOntoTheWorkersThatItNeeds() {
    assertThat(beat(4_000, _ -> 500).values()).allMatch(calls -> calls <= CallsPerBeat.FIRST);

    IntStream.range(0, 10).forEach(_ -> beat(4_000, _ -> 500));

    assertThat(beat(4_000, _ -> 500).values())
        .hasSizeBetween(8, 11)
        .allMatch(calls -> calls <= 500);
  }

  @Test
  void aWeakWorkerGetsOnlyWhatItCanTake() {
    WorkerLink weak = order.workers().getFirst();
    ToIntFunction<WorkerLink> strength = worker -> worker.equals(weak) ? 10 : 500;

    IntStream.range(0, 10).forEach(_ -> beat(4_000, strength));

    assertThat(beat(4_000, strength).get(weak)).isLessThanOrEqualTo(10);
  }

  @Test
  void whenEveryWorkerIsFullCallsAreStillSpreadOverAll() {
    IntStream.range(0, 10).forEach(_ -> beat(30_000, _ -> 10));

    assertThat(beat(30_000, _ -> 10).values()).hasSize(600).allMatch(calls -> calls < 70);
  }

  @Test
  void coordinatorsFillDifferentWorkers() {
    assertThat(new WorkerOrder("c1", workers).workers().subList(0, 3))
        .doesNotContainAnyElementsOf(order.workers().subList(0, 3));
  }

  /** {@code strength} is the calls between two heartbeats that give a worker a strain of 1. */
  private Map<WorkerLink, Integer> beat(int calls, ToIntFunction<WorkerLink> strength) {
    var given = new HashMap<WorkerLink, Integer>();
    IntStream.range(0, calls).forEach(_ -> given.merge(order.pick(), 1, Integer::sum));
    for (WorkerLink worker : workers) {
      worker.load.set(0);
      worker.callsPerBeat.renew(
          (float) given.getOrDefault(worker, 0) / strength.applyAsInt(worker),
          lateness.applyAsInt(worker),
          usualLateMillis);
    }
    return given;
  }
}
