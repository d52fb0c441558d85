package dev.forkline.replication.recovery;

/**
 * What a replica's disk shows of entries that are not on it. An old or empty disk cannot show that
 * the group has lost anything, but this can, and the replica then waits.
 *
 * @param joined where the log of the member that introduced it ended, which may never have
 *     committed
 * @param held where its own files ended, when they were set aside
 */
public record Past(Position joined, Position held) {
  public static final Past NONE = new Past(Position.EMPTY, Position.EMPTY);

  /**
   * Whether the group may go on by itself from a log that ends there. The replica votes as if it
   * still had its files. If only they had the last entries, the others elect a leader without it,
   * whose log is then more complete.
   */
  public boolean allows(Position best) {
    return best.reaches(held) && allowsByForce(best);
  }

  /** Not even an operator can have a group that has had entries start afresh. */
  public boolean allowsByForce(Position best) {
    return !best.equals(Position.EMPTY) || equals(NONE);
  }

  /**
   * Whether a replica whose log ends there came empty to a group that had entries, and has no note
   * of which it once held.
   */
  public boolean leavesBlank(Position last) {
    return last.equals(Position.EMPTY) && !joined.equals(Position.EMPTY) && !hasSetAside();
  }

  public boolean hasSetAside() {
    return !held.equals(Position.EMPTY);
  }
}
