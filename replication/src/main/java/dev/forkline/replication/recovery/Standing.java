package dev.forkline.replication.recovery;

/**
 * A replica's answer to a poll.
 *
 * @param incarnation drawn at random each time the replica becomes suspect
 * @param whole whether it has recovered since then, and so has forgotten nothing that matters
 * @param leads whether it leads in {@code term}
 */
public record Standing(
    String id,
    long incarnation,
    boolean whole,
    boolean leads,
    long term,
    Position last,
    Roster roster) {

  /**
   * Whether a node that lacks the group may take these members for it. The word of a replica that
   * is still being added is not enough: it would have a wiped founder start again alone.
   */
  public boolean introduces(String node) {
    return roster.includes(id) && roster.includes(node);
  }

  /** The same from a replica that {@link #introduces} nobody. */
  public Standing withoutMembers() {
    return new Standing(id, incarnation, whole, leads, term, last, Roster.UNKNOWN);
  }
}
