package dev.forkline.coordinator.clock;

import dev.forkline.core.state.WorkerId;
import dev.forkline.transport.Incarnations;
import dev.forkline.transport.Peer;
import dev.forkline.transport.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Picks the workers whose wall clocks can say which of two coordinators has the right time. */
public final class WorkerClocks {
  private WorkerClocks() {}

  /**
   * A worker that shares a machine with only one of the coordinators would just repeat its clock,
   * whatever its user, container or settings. One in the very place of both favours neither.
   */
  public static List<Long> independent(Map<WorkerId, Long> clocks, Peer self, List<Peer> linked) {
    var coordinators = new ArrayList<>(linked);
    coordinators.add(self);
    coordinators.removeIf(peer -> peer.role() != Role.COORDINATOR);
    return clocks.entrySet().stream()
        .filter(clock -> isImpartial(clock.getKey(), coordinators))
        .map(Map.Entry::getValue)
        .toList();
  }

  private static boolean isImpartial(WorkerId worker, List<Peer> coordinators) {
    String own = worker.incarnation();
    return coordinators.stream().noneMatch(peer -> Incarnations.sameHost(peer.incarnation(), own))
        || coordinators.stream().allMatch(peer -> Incarnations.samePlace(peer.incarnation(), own));
  }
}
