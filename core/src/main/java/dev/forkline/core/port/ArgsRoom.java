package dev.forkline.core.port;

import dev.forkline.core.room.ByteBudget;

/**
 * What the evaluated arguments of a node's steps may hold together. A step that finds no room drops
 * them, and evaluates or reads them again in its turn.
 *
 * @param attempts is for writes that have their places at their tools. A step may wait for such a
 *     place, so in one room the two could wait for each other.
 * @param smallBytes a step or a write keeps this much without asking
 */
public record ArgsRoom(ByteBudget steps, ByteBudget attempts, int smallBytes) {
  public static final int SMALL_BYTES = 4 << 10;

  /** Each of its two parts has this capacity. */
  public ArgsRoom(long capacityBytes, int smallBytes) {
    this(new ByteBudget(capacityBytes), new ByteBudget(capacityBytes), smallBytes);
  }

  public long heldBytes() {
    return steps.heldBytes() + attempts.heldBytes();
  }

  /** One in which nothing waits. */
  public static ArgsRoom unlimited() {
    return new ArgsRoom(ByteBudget.unlimited(), ByteBudget.unlimited(), SMALL_BYTES);
  }
}
