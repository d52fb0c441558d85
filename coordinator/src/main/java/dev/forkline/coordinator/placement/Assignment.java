package dev.forkline.coordinator.placement;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one group's replicas belong.
 *
 * @param members who should hold a replica
 * @param outgoing former members, which keep their replicas until the move has ended
 * @param leader the member that should lead while it is healthy
 * @param moves counts the changes of members, so that the report of one cannot end another
 * @param generation how often the group was placed anew before it was founded; null for never
 */
public record Assignment(
    List<String> members,
    List<String> outgoing,
    String leader,
    long moves,
    boolean moving,
    @Since(Formats.FIFTH) @Nullable Integer generation) {

  static Assignment first(List<String> members, String leader, @Nullable Integer generation) {
    return new Assignment(members, List.of(), leader, 0, false, generation);
  }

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
        next,
        former,
        next.contains(leader) ? leader : next.getFirst(),
        moves + 1,
        true,
        generation);
  }

  Assignment arrived() {
    return new Assignment(members, List.of(), leader, moves, false, generation);
  }

  Assignment ledBy(String next) {
    return new Assignment(members, outgoing, next, moves, moving, generation);
  }

  /** The metadata's lineage is a digest of this text, which must stay that of earlier releases. */
  @Override
  public String toString() {
    return "Assignment[members=%s, outgoing=%s, leader=%s, moves=%s, moving=%s%s]"
        .formatted(
            members,
            outgoing,
            leader,
            moves,
            moving,
            generation == null ? "" : ", generation=" + generation);
  }
}
