package dev.forkline.replication.recovery;

import dev.forkline.replication.Member;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A group's members, as one log has them.
 *
 * @param previous during a change, the members before it, whose majority is needed too
 */
public record Roster(List<Member> current, List<Member> previous) {
  public static final Roster UNKNOWN = new Roster(List.of(), List.of());

  public boolean known() {
    return !current.isEmpty();
  }

  public List<Member> all() {
    return Stream.concat(current.stream(), previous.stream()).distinct().toList();
  }

  public boolean includes(String id) {
    return all().stream().anyMatch(member -> member.id().equals(id));
  }

  public boolean isOnly(String id) {
    return known() && all().stream().allMatch(member -> member.id().equals(id));
  }

  /** Whether these nodes could elect a leader, or commit. */
  public boolean quorum(Predicate<String> nodes) {
    return majority(current, nodes) && (previous.isEmpty() || majority(previous, nodes));
  }

  /** Whether these nodes are a majority either before the change or after it. */
  public boolean anyMajority(Predicate<String> nodes) {
    return majority(current, nodes) || majority(previous, nodes);
  }

  /**
   * Whether the group needs this node only because it is one of two, so that the other has all that
   * was committed. A third may be joining.
   */
  public boolean outlives(String lost) {
    int members = all().size();
    boolean admitsAThird = members == 3 && current.size() == 3 && previous.size() == 2;
    return (members == 2 || admitsAThird)
        && !anyMajority(lost::equals)
        && !quorum(id -> !id.equals(lost));
  }

  private static boolean majority(List<Member> members, Predicate<String> nodes) {
    return 2 * members.stream().map(Member::id).filter(nodes).count() > members.size();
  }
}
