package dev.forkline.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.core.room.ByteBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** A frame by which the ends of a link move a large {@link Parcel}. Format 1 has none. */
sealed interface Signal {
  record Offer(long id, int bytes, ByteBudget.Line line) implements Signal {}

  /** The receiver has room for what was offered. */
  record Go(long id) implements Signal {}

  /** The next part of a message of {@code wholeBytes}. */
  record Piece(long id, int wholeBytes, ByteBuf part) implements Signal {}

  default void writeTo(ByteBuf out) {
    int start = Frames.beginSignal(out);
    switch (this) {
      case Offer(long id, int bytes, var line) -> {
        out.writeByte('O').writeLong(id).writeInt(bytes);
        Frames.write(out, line.namespace().getBytes(UTF_8));
        Frames.write(out, line.name().getBytes(UTF_8));
        out.writeBoolean(line.ofWrites());
      }
      case Go(long id) -> out.writeByte('G').writeLong(id);
      case Piece(long id, int wholeBytes, var part) ->
          out.writeByte('P').writeLong(id).writeInt(wholeBytes).writeBytes(part);
    }
    Frames.endSignal(out, start);
  }

  static Signal read(byte[] frame) {
    ByteBuf in = Unpooled.wrappedBuffer(frame);
    return switch (in.readByte()) {
      case 'O' ->
          new Offer(
              in.readLong(),
              in.readInt(),
              new ByteBudget.Line(text(in), text(in), in.readBoolean()));
      case 'G' -> new Go(in.readLong());
      case 'P' -> new Piece(in.readLong(), in.readInt(), in);
      default -> throw new IllegalArgumentException("it does not speak Forkline's protocol");
    };
  }

  private static String text(ByteBuf in) {
    return in.readString(in.readInt(), UTF_8);
  }
}
