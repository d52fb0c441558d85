package dev.forkline.sim.script;

/** How one seed's reads are made, and what stands before their tools. */
public enum Front {
  /** They are POSTs, which nothing keeps. All the others are GETs. */
  POST,

  /** A cache that keeps each URL apart. No probe meets it, as if it had been added later. */
  CACHE,

  /** A cache that leaves the buster out of its key. */
  CACHE_THAT_DROPS_IT,

  /** The tools take the buster for a filter, and find nothing. */
  FILTER;

  private static final int SEEDS_PER_GET = 9;

  /** It draws no dice, so that every other seed tells the story that it did without it. */
  public static Front of(long seed) {
    return seed % SEEDS_PER_GET != 4
        ? POST
        : switch (Math.floorMod(seed / SEEDS_PER_GET, 5)) {
          case 0 -> CACHE_THAT_DROPS_IT;
          case 1 -> FILTER;
          default -> CACHE;
        };
  }
}
