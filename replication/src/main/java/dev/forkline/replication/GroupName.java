package dev.forkline.replication;

/**
 * Tells a group that was founded anew from the one that it replaces, whose members may still run.
 * Its {@link #number} names the replica's directory, and is in every message between replicas.
 *
 * @param generation 0 before the fifth format
 */
public record GroupName(int group, int generation) {
  private static final int GROUPS = 1 << 20;

  public static GroupName of(int number) {
    return new GroupName(number % GROUPS, number / GROUPS);
  }

  public int number() {
    return Math.multiplyExact(generation, GROUPS) + group;
  }
}
