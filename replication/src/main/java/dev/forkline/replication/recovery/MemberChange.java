package dev.forkline.replication.recovery;

import dev.forkline.replication.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Splits a change of members into steps of one member each.
 *
 * <p>A Ratis leader that is elected in the middle of a joint change goes straight on to the new
 * members, even if the joint entry never committed. The old members could then elect a second
 * leader, unless every old majority meets every new one, as they do when one member differs.
 */
public final class MemberChange {
  private MemberChange() {}

  /**
   * The members after each step. Newcomers join before a member that answers leaves. A silent one
   * leaves first, or the group would need every other replica, the newcomer too, for each commit
   * and election, and could not recover from a restart. A commit never needs fewer disks for that.
   */
  public static List<List<Member>> steps(List<Member> from, List<Member> to, List<Member> silent) {
    var steps = new ArrayList<List<Member>>();
    var members = new ArrayList<>(from);
    int copies = majority(Math.min(from.size(), to.size()));
    while (true) {
      List<Member> joining = lacking(members, to);
      List<Member> leaving = lacking(to, members);
      Optional<Member> dead = leaving.stream().filter(silent::contains).findFirst();
      if (dead.isPresent() && majority(members.size() - 1) >= copies) {
        members.remove(dead.get());
      } else if (!joining.isEmpty()) {
        members.add(joining.getFirst());
      } else if (!leaving.isEmpty()) {
        members.remove(leaving.getFirst());
      } else {
        return steps;
      }
      steps.add(List.copyOf(members));
    }
  }

  /** Whether these members and the newcomer, if there is one, are enough to commit a step. */
  public static boolean canCommit(List<Member> from, List<Member> to, Set<String> up) {
    return new Roster(to, from)
        .quorum(id -> up.contains(id) || from.stream().noneMatch(member -> member.id().equals(id)));
  }

  private static int majority(int members) {
    return members / 2 + 1;
  }

  public static List<Member> lacking(List<Member> have, List<Member> want) {
    return want.stream().filter(w -> have.stream().noneMatch(h -> h.id().equals(w.id()))).toList();
  }
}
