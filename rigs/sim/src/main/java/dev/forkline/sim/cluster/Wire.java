package dev.forkline.sim.cluster;

import dev.forkline.sim.world.World;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/**
 * One direction of a pool's line. It loses nothing, and plain messages pass those with payloads.
 */
final class Wire {
  /** What a plain message may find ahead of it, in the line's window. */
  private static final long PIECE_MILLIS = 250;

  private static final class Parcel {
    final Runnable arrival;
    double bytesLeft;

    Parcel(int bytes, Runnable arrival) {
      bytesLeft = bytes;
      this.arrival = arrival;
    }
  }

  private final World world;
  private final DoubleSupplier bytesAMillisecond;
  private final BooleanSupplier moves;
  private final Deque<Runnable> plain = new ArrayDeque<>();
  private final Deque<Parcel> parcels = new ArrayDeque<>();
  private boolean busy;
  private boolean closed;

  Wire(World world, DoubleSupplier bytesAMillisecond, BooleanSupplier moves) {
    this.world = world;
    this.bytesAMillisecond = bytesAMillisecond;
    this.moves = moves;
  }

  /** With no payload, it is a plain message. */
  void send(int payloadBytes, Runnable arrival) {
    if (payloadBytes == 0) {
      plain.add(arrival);
    } else {
      parcels.add(new Parcel(payloadBytes, arrival));
    }
    if (!busy) {
      busy = true;
      world.after(1, this::carry);
    }
  }

  void close() {
    closed = true;
  }

  private void carry() {
    if (closed) {
      return;
    }
    if (!moves.getAsBoolean()) {
      world.after(PIECE_MILLIS, this::carry);
      return;
    }
    while (!plain.isEmpty() && !closed) {
      plain.remove().run();
    }
    Parcel next = parcels.peek();
    busy = next != null;
    if (next != null) {
      double speed = bytesAMillisecond.getAsDouble();
      double piece = Math.min(next.bytesLeft, speed * PIECE_MILLIS);
      next.bytesLeft -= piece;
      if (next.bytesLeft <= 0) {
        plain.add(parcels.remove().arrival);
      }
      world.after((long) (piece / speed), this::carry);
    }
  }
}
