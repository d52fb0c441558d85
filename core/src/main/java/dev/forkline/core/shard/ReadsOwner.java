package dev.forkline.core.shard;

/** Whoever a set of {@link Reads} works for. */
interface ReadsOwner {
  /** Has the owner look at its calls again before this event is over. */
  void wake();

  void wakeAt(long time);

  /** When the turn of its next step came. */
  long turnAt();

  /** Whether the step is committed. If not, the owner is woken once it is. */
  boolean awaitCommit(int step);
}
