package dev.forkline.coordinator.workers;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The order in which one coordinator fills its workers. A call costs a busy worker a fraction of
 * what it costs a quiet one, whose code is not compiled and whose messages travel singly. So calls
 * go to the first few workers that have room, and each coordinator has an order of its own.
 */
final class WorkerOrder {
  /** So that a workflow's forks run on different workers, however quiet the cluster is. */
  private static final int SPREAD = 3;

  private final List<WorkerLink> workers;

  /** The same names give the same order, so a node that restarts finds its workers warm. */
  WorkerOrder(String coordinator, Collection<WorkerLink> workers) {
    this.workers =
        workers.stream()
            .sorted(
                Comparator.comparingLong(
                    worker ->
                        new SplittableRandom(List.of(coordinator, worker.id.name()).hashCode())
                            .nextLong()))
            .toList();
  }

  List<WorkerLink> workers() {
    return workers;
  }

  /** The less loaded of two that have room, or of any two if none has. There must be a worker. */
  WorkerLink pick() {
    var roomy = new WorkerLink[SPREAD];
    int count = 0;
    for (int i = 0; i < workers.size() && count < SPREAD; i++) {
      if (workers.get(i).callsPerBeat.hasRoom()) {
        roomy[count++] = workers.get(i);
      }
    }
    var random = ThreadLocalRandom.current();
    WorkerLink one = count > 0 ? roomy[random.nextInt(count)] : any(random);
    WorkerLink other = count > 0 ? roomy[random.nextInt(count)] : any(random);
    WorkerLink picked = other.load.get() < one.load.get() ? other : one;
    picked.load.incrementAndGet();
    picked.callsPerBeat.take();
    return picked;
  }

  private WorkerLink any(ThreadLocalRandom random) {
    return workers.get(random.nextInt(workers.size()));
  }
}
