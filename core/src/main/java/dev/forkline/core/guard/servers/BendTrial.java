package dev.forkline.core.guard.servers;

/**
 * Lets a bend last only while the calls that just pass it bear it out.
 *
 * <p>Whatever slows calls for a while, such as a cold start, also raises their server's load, and
 * that looks like a bend. A window there would keep out the very calls that could refute it.
 */
final class BendTrial {
  /** A new bend's evidence covers so many calls just past it, and a proven one's so many. */
  private static final int FEWEST_CALLS = 100;

  private static final int MOST_CALLS = 10_000;

  private final LatencyKnee bend;
  private int calls = FEWEST_CALLS;
  private boolean wasSeen;

  /** Where a bend was that has gone and not been proved since, or 0. */
  private double goneAt;

  BendTrial(LatencyKnee bend) {
    this.bend = bend;
  }

  /** The bend has taken in a call that was sent at this load. */
  void add(int load) {
    if (goneAt > 0 && bend.isBeyondDoubt()) {
      // Finding a real bend again means passing it, so each return makes it last longer.
      boolean same = bend.size() <= Capacity.SMALL_STEP * goneAt;
      calls = same ? Math.min(4 * calls, MOST_CALLS) : FEWEST_CALLS;
      goneAt = 0;
    }
    bend.fade(kept(load));
    goneAt = wasSeen && !bend.isSeen() ? bend.size() : goneAt;
    wasSeen = bend.isSeen();
  }

  /** The share of the evidence for the bend that a call at this load leaves standing. */
  double kept(int load) {
    return bend.isSeen() && load > bend.size() && load <= Math.ceil(Capacity.STEP * bend.size())
        ? 1 - 1.0 / calls
        : 1;
  }
}
