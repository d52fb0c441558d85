package dev.forkline.core.speculation;

/** One step's part of a {@link ForkTree}. The next tree uses it again. */
final class ForkLevel {
  /** How many steps after the turn it comes. */
  final int place;

  /** Whether real results alone have given its output. */
  boolean sure;

  /** The {@link Paths} to its prospects, likeliest first. None if its output is sure. */
  int forks;

  /** The path on which it is skipped; none if that is unlikely. */
  int skipped;

  /** The odds of the foreseen paths on which its condition holds. */
  double runOdds;

  /** The odds that it runs, counting in the paths that nobody has foreseen. */
  double mayRunOdds;

  /** Whether its likeliest fork has a real result. */
  boolean hasLanded;

  /** Whether an earlier step may yet change whether or how it is called. */
  boolean isOpen;

  ForkLevel(int place) {
    this.place = place;
  }

  void reset(boolean isSure) {
    sure = isSure;
    forks = Paths.END;
    skipped = Paths.END;
    runOdds = 0;
    mayRunOdds = 1;
    hasLanded = false;
    isOpen = false;
  }
}
