package dev.forkline.coordinator.placement;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where one group's replicas belong.
 *
 * @param members who should hold a replica
 * @param outgoing former members, which keep their replicas until the move has ended
 * @param leader the member that should lead while it is healthy
 * @param moves counts the changes of members, so that the report of one cannot end another
 */
public record Assignment(
    List<String> members, List<String> outgoing, String leader, long moves, boolean moving) {

  /** Whether a coordinator may have a replica that the group still needs. */
  public boolean isHeldBy(String coordinator) {
    return members.contains(coordinator) || outgoing.contains(coordinator);
  }

  /** How many replicas surely exist. A group grows by one member in each move. */
  public int copies() {
    return moving && outgoing.isEmpty() ? members.size() - 1 : members.size();
  }

  Assignment movingTo(List<String> next) {
    List<String> former =
        Stream.concat(outgoing.stream(), members.stream())
            .filter(id -> !next.contains(id))
            .toList();
    return new Assignment(
        next, former, next.contains(leader) ? leader : next.getFirst(), moves + 1, true);
  }

  Assignment arrived() {
    return new Assignment(members, List.of(), leader, moves, false);
  }

  Assignment ledBy(String next) {
    return new Assignment(members, outgoing, next, moves, moving);
  }
}
