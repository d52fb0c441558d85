package dev.forkline.coordinator.health;

/** How many of its shards a coordinator is to give away. */
public enum Shedding {
  NONE,
  /** One at a time until it keeps up, since its own load may be all that ails it. */
  SOME,
  ALL
}
