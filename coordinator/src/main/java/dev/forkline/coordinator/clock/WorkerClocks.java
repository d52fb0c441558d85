package dev.forkline.coordinator.clock;

import dev.forkline.core.state.WorkerId;
import dev.forkline.transport.Incarnations;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The workers' wall clocks that can say which coordinator has the right time. A worker that shares
 * a machine with only some of them would just repeat its clock, whatever its user, container or
 * settings.
 *
 * @param elsewhere those on other machines
 * @param besideAll those in the very place of every coordinator
 */
public record WorkerClocks(List<Long> elsewhere, List<Long> besideAll) {
  static final WorkerClocks NONE = new WorkerClocks(List.of(), List.of());

  public static WorkerClocks of(Map<WorkerId, Long> clocks, Peer self, List<Peer> linked) {
    List<String> coordinators =
        Stream.concat(linked.stream(), Stream.of(self))
            .filter(peer -> peer.role() == NodeRole.COORDINATOR)
            .map(Peer::incarnation)
            .toList();
    var elsewhere = new ArrayList<Long>();
    var besideAll = new ArrayList<Long>();
    clocks.forEach(
        (worker, millis) -> {
          String own = worker.incarnation();
          if (coordinators.stream().noneMatch(other -> Incarnations.sameHost(own, other))) {
            elsewhere.add(millis);
          } else if (coordinators.stream().allMatch(other -> Incarnations.samePlace(own, other))) {
            besideAll.add(millis);
          }
        });
    return new WorkerClocks(elsewhere, besideAll);
  }

  /**
   * Above 0 if they speak for the later of two times, and below 0 if for the earlier.
   *
   * <p>Those beside all may share a wrong clock with any. They count only for the earlier time,
   * which can be wrong by no more than the outage has lasted. The later can be wrong by any amount.
   */
  long favour(long earlier, long later) {
    long lead = leadOfLater(elsewhere, earlier, later);
    return lead != 0 ? lead : Math.min(0, leadOfLater(besideAll, earlier, later));
  }

  private static long leadOfLater(List<Long> clocks, long earlier, long later) {
    return clocks.stream().mapToLong(seen -> seen - earlier > later - seen ? 1 : -1).sum();
  }
}
