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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkerOrderTest {
  private final List<WorkerLink> workers =
      IntStream.range(0, 600)
          .mapToObj(i -> new Peer("w" + i, NodeRole.WORKER, "z", "1"))
          .map(peer -> new WorkerLink(new Trio.Wire(peer, _ -> {}), (_, _) -> {}))
          .toList();
  private final WorkerOrder order = new WorkerOrder(workers, "default");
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
  void neitherAPauseNorALullWakesAFourthWorker() {
    IntStream.range(0, 20).forEach(_ -> beat(1_200, _ -> 500));

    lateness = worker -> worker.equals(order.workers().getFirst()) ? 600 : 0;
    beat(1_200, _ -> 500);
    lateness = _ -> 0;
    assertThat(beat(1_200, _ -> 500)).hasSize(3);

    beat(100, _ -> 500);
    assertThat(beat(1_200, _ -> 500)).hasSize(3);
  }

  @Test
  void aLeaderPicksInItsOwnRegionHoweverNearAnotherIs() {
    List<WorkerLink> both =
        IntStream.range(0, 8)
            .mapToObj(i -> new Peer("w" + i, NodeRole.WORKER, "z", "1").inRegion(i < 2 ? "a" : "b"))
            .map(peer -> new WorkerLink(new Trio.Wire(peer, _ -> {}), (_, _) -> {}))
            .toList();
    var inA = new WorkerOrder(both, "a");
    var elsewhere = new WorkerOrder(both, "c");

    assertThat(IntStream.range(0, 30).mapToObj(_ -> inA.pick().region())).containsOnly("a");
    assertThat(elsewhere.workers()).isEqualTo(new WorkerOrder(both, "d").workers()).hasSize(8);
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
  void anotherRegionGetsOnlyTheCallsThatThisOneHasNoRoomFor() {
    WorkerLink near = order.workers().getLast();
    workers.forEach(worker -> time(worker, worker.equals(near) ? 1 : 80, 0));
    assertThat(order.misplaces(order.workers().getFirst())).isTrue();
    var again = new WorkerOrder(workers, "default");

    assertThat(Stream.generate(again::pick).limit(CallsPerBeat.FIRST)).containsOnly(near);
    assertThat(Stream.generate(again::pick).limit(CallsPerBeat.FIRST)).doesNotContain(near);
  }

  @Test
  void retriesReachBothRegions() {
    WorkerLink near = order.workers().getLast();
    workers.forEach(worker -> time(worker, worker.equals(near) ? 1 : 80, 0));
    var again = new WorkerOrder(workers, "default");

    assertThat(Stream.generate(again::pickInAnyRegion).limit(CallsPerBeat.FIRST).map(near::equals))
        .contains(true, false);
  }

  @Test
  void aQueueIsNotTakenForDistance() {
    WorkerLink first = order.workers().getFirst();
    time(first, 40, 30);

    assertThat(order.misplaces(first)).isFalse();
  }

  @Test
  void oneQuickAnswerShowsThatAWorkerIsNear() {
    WorkerLink first = order.workers().getFirst();
    time(first, 80, 0);
    var again = new WorkerOrder(workers, "default");
    first.roundTrip.took(1);

    assertThat(again.workers().getLast()).isEqualTo(first);
    assertThat(again.misplaces(first)).isTrue();
  }

  private static void time(WorkerLink worker, int millis, int moreEachTime) {
    IntStream.range(0, 6).forEach(i -> worker.roundTrip.took(millis + i * moreEachTime));
  }

  @Test
  void coordinatorsFillTheSameWorkers() {
    assertThat(new WorkerOrder(workers.reversed(), "default").workers()).isEqualTo(order.workers());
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
