package dev.forkline.core.guard.servers;

import dev.forkline.core.guard.servers.ServerMail.View;

/**
 * The loads below which a server has room for a write.
 *
 * @param sure by what it has proved
 * @param likely by all that it seems to have answered
 */
record WriteRoom(int sure, int likely) {
  private static final int RESERVED_SWINGS = 3;

  /** A large server loses some call at any load, and its window must still be able to grow. */
  private static final int MOST_RESERVED = 30;

  /** What guesses leave of a window at a server that loses calls. Load swings by its root. */
  static int reserveOf(int window) {
    return (int) Math.min(MOST_RESERVED, RESERVED_SWINGS * Math.sqrt(Math.max(0, window)));
  }

  static WriteRoom of(View view, int sustained, int nodes) {
    int brim = view.capacity().brim();
    int shown = Math.min(view.shown(), brim == 0 ? Integer.MAX_VALUE : brim - 1);
    int proved =
        view.proved() == null ? shown : Math.min(shown, Math.max(view.proved(), sustained));
    // A few quick calls can all fall between the ticks, and so prove nothing. A count can
    // hold a burst of each node, of which all but one have ended.
    int few = Math.min(Math.max(proved, shown / Math.max(2, nodes)), Capacity.FIRST_WINDOW);
    return new WriteRoom(Math.max(few, near(proved)), Math.max(Capacity.FIRST_WINDOW, near(shown)));
  }

  /** A write leaves only once its intent is replicated, and the others' count is a moment old. */
  private static int near(int load) {
    return (int) (load - 1 - Math.sqrt(load) / 2);
  }

  /** Whether a write may find no room at this load, and would without so many guesses. */
  boolean isTakenBy(int guesses, int load) {
    return guesses > 0 && load >= sure && load - guesses < likely;
  }
}
