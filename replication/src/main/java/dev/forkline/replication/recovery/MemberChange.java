package dev.forkline.replication.recovery;

import dev.forkline.replication.Member;
import java.util.ArrayList;
import java.util.List;

/**
 * Splits a change of members into steps of one member each.
 *
 * <p>A Ratis leader that is elected in the middle of a joint change goes straight on to the new
 * members, even if the joint entry never committed. The old members could then elect a second
 * leader, unless every old majority meets every new one, as they do when one member differs.
 */
public final class MemberChange {
  private MemberChange() {}

  /** The members after each step: all join before any leaves. */
  public static List<List<Member>> steps(List<Member> from, List<Member> to) {
    var steps = new ArrayList<List<Member>>();
    var members = new ArrayList<>(from);
    for (Member joining : lacking(from, to)) {
      members.add(joining);
      steps.add(List.copyOf(members));
    }
    for (Member leaving : lacking(to, from)) {
      members.remove(leaving);
      steps.add(List.copyOf(members));
    }
    return steps;
  }

  private static List<Member> lacking(List<Member> have, List<Member> want) {
    return want.stream().filter(w -> have.stream().noneMatch(h -> h.id().equals(w.id()))).toList();
  }
}
