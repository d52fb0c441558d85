package dev.forkline.coordinator.workers;

import dev.forkline.core.state.WorkerId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The workers that are lost, and whether each is known to have exited. */
final class LostWorkers {
  /** One that is forgotten is checked again if a leader asks about it. */
  private static final int MAX_REMEMBERED = 20_000;

  private final LinkedHashMap<WorkerId, Long> clocks = new LinkedHashMap<>();
  private final LinkedHashSet<WorkerId> exited = new LinkedHashSet<>();
  private final Set<WorkerId> toCheck = new LinkedHashSet<>();

  synchronized void lost(WorkerId worker, long clockMillis) {
    clocks.put(worker, clockMillis);
    if (clocks.size() > MAX_REMEMBERED) {
      clocks.pollFirstEntry();
    }
  }

  synchronized long clockMillis(WorkerId worker) {
    return clocks.getOrDefault(worker, 0L);
  }

  synchronized void exited(WorkerId worker) {
    exited.add(worker);
    if (exited.size() > MAX_REMEMBERED) {
      exited.removeFirst();
    }
  }

  synchronized boolean hasExited(WorkerId worker) {
    if (!exited.contains(worker)) {
      toCheck.add(worker);
    }
    return exited.contains(worker);
  }

  /** Those that leaders have asked about since the last call. */
  synchronized List<WorkerId> takeToCheck() {
    List<WorkerId> taken = List.copyOf(toCheck);
    toCheck.clear();
    return taken;
  }
}
