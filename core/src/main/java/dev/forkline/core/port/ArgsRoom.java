package dev.forkline.core.port;

import dev.forkline.core.room.Room;

/**
 * What the evaluated arguments of a node's steps may hold together. A step that finds no room drops
 * them, and evaluates or reads them again in its turn.
 *
 * @param smallBytes a step or a write keeps this much without asking
 */
public record ArgsRoom(Room room, int smallBytes) {
  public static final int SMALL_BYTES = 4 << 10;

  /** One in which nothing waits. */
  public static ArgsRoom unlimited() {
    return new ArgsRoom(Room.unlimited(), SMALL_BYTES);
  }
}
