package dev.forkline.coordinator.peers;

import dev.forkline.core.room.Room;
import dev.forkline.transport.Link;
import dev.forkline.transport.Parcel;

/** Keeps large frames behind beats and small frames, and bounds those that wait at either end. */
final class LargeFrames {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  static final Room ARRIVING = new Room(HEAP_BYTES / 32);
  private static final Room LEAVING = new Room(HEAP_BYTES / 16);

  private LargeFrames() {}

  /** Returns false if it has dropped the frame, since too many like it are waiting. */
  static boolean send(Link link, byte[] frame) {
    if (frame.length <= Room.SMALL_BYTES) {
      link.send(frame);
      return true;
    }
    // Frames name no namespace. Sizes take turns instead, so none waits for far larger ones.
    int magnitude = Integer.numberOfLeadingZeros(frame.length) / 2;
    var line = new Room.Line(link.peer().id() + " " + magnitude, "");
    Room.Portion portion = LEAVING.portion(line);
    boolean fits = portion.tryGrowTo(frame.length, Room.Need.PRESSING);
    if (fits) {
      link.send(new Parcel(line, frame.length, () -> frame, portion::close));
    }
    return fits;
  }
}
