package dev.forkline.coordinator.workers;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * The order in which a coordinator fills its workers. A call costs a busy worker a fraction of what
 * it costs a quiet one, whose code is not compiled and whose messages travel singly. So calls go to
 * the first few workers that have room, and all coordinators agree on which those are. Only workers
 * in another region come after all the rest. Their configs tell which those are, or else their
 * round trips.
 */
final class WorkerOrder {
  /** So that a workflow's forks run on different workers, however quiet the cluster is. */
  private static final int SPREAD = 3;

  /** Zones of one region are a few milliseconds apart, and regions tens. */
  private static final long FARTHER_MILLIS = 20;

  private final List<WorkerLink> workers;
  private final Set<WorkerLink> far;
  private final String region;
  private final boolean anyInRegion;
  private final long nearestMillis;

  /** The same names give the same order, so a node that restarts finds its workers warm. */
  WorkerOrder(Collection<WorkerLink> workers, String region) {
    this.region = region;
    anyInRegion = workers.stream().anyMatch(it -> it.region().equals(region));
    nearestMillis =
        workers.stream()
            .filter(it -> !isAbroad(it))
            .mapToLong(it -> it.roundTrip.millis())
            .min()
            .orElse(0);
    far = workers.stream().filter(this::isFar).collect(Collectors.toSet());
    this.workers =
        workers.stream()
            .sorted(
                Comparator.<WorkerLink, Boolean>comparing(far::contains)
                    .thenComparingLong(
                        worker -> new SplittableRandom(worker.id.name().hashCode()).nextLong()))
            .toList();
  }

  /** Whether this worker's distance has changed so much that the order should be made again. */
  boolean misplaces(WorkerLink worker) {
    return isFar(worker) != far.contains(worker)
        || (!isAbroad(worker) && worker.roundTrip.millis() + FARTHER_MILLIS < nearestMillis);
  }

  private boolean isFar(WorkerLink worker) {
    return isAbroad(worker) || worker.roundTrip.millis() > nearestMillis + FARTHER_MILLIS;
  }

  private boolean isAbroad(WorkerLink worker) {
    return anyInRegion && !worker.region().equals(region);
  }

  List<WorkerLink> workers() {
    return workers;
  }

  /** The less loaded of two that have room, or of any two if none has. There must be a worker. */
  WorkerLink pick() {
    return pickFrom(0);
  }

  /** The same, but as likely far as near, if any is far. */
  WorkerLink pickInAnyRegion() {
    boolean goesFar = !far.isEmpty() && ThreadLocalRandom.current().nextBoolean();
    return pickFrom(goesFar ? workers.size() - far.size() : 0);
  }

  private WorkerLink pickFrom(int first) {
    var roomy = new WorkerLink[SPREAD];
    int count = 0;
    int near = workers.size() - far.size();
    // A later worker is woken only if no two before it have room.
    for (int i = first;
        i < workers.size() && (i < SPREAD || count < 2) && (i != near || count == 0);
        i++) {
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
