package dev.forkline.coordinator.peers;

import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.transport.Link;
import dev.forkline.transport.Parcel;

/** Keeps large frames behind beats and small frames, and bounds those that wait at either end. */
final class LargeFrames {
  static final ByteBudget ARRIVING =
      new ByteBudget(MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.PEER_MESSAGES_IN));
  private static final ByteBudget LEAVING =
      new ByteBudget(MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.PEER_MESSAGES_OUT));

  private LargeFrames() {}

  /** Returns false if it has dropped the frame, since too many like it are waiting. */
  static boolean send(Link link, byte[] frame) {
    if (frame.length <= ByteBudget.SMALL_BYTES) {
      link.send(frame);
      return true;
    }
    // Frames name no namespace. Sizes take turns instead, so none waits for far larger ones.
    int magnitude = Integer.numberOfLeadingZeros(frame.length) / 2;
    var line = new ByteBudget.Line(link.peer().id() + " " + magnitude, "");
    ByteBudget.Reservation portion = LEAVING.portion(line);
    boolean fits = portion.tryGrowTo(frame.length, ByteBudget.Need.PRESSING);
    if (fits) {
      link.send(new Parcel(line, frame.length, () -> frame, portion::close));
    }
    return fits;
  }
}
