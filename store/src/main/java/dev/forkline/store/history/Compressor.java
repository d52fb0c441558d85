package dev.forkline.store.history;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Slice;
import dev.forkline.core.history.BatchPacker;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.ValuePiece;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.CompressedText;
import dev.forkline.runbook.json.Scratch;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/**
 * Shortens an encoded record, or a piece of JSON, with LZ4. Neither starts with a zero byte, so
 * that marks the result.
 */
public final class Compressor {
  private static final byte MARK = 0;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private static final Scratch PLAIN = new Scratch();
  private static final Scratch SHORTENED = new Scratch();

  private Compressor() {}

  /**
   * A leader's batch as it is logged. From the fourth format on its steps are compressed, which
   * spares the log and the links half their bytes, and each replica the same work.
   */
  public static Batch pack(Batch decided, int format) {
    return format < Formats.FOURTH
        ? BatchPacker.pack(decided, BatchPacker.INLINE_BYTES, format)
        : BatchPacker.pack(decided, BatchPacker.INLINE_BYTES, step -> encode(step, format));
  }

  private static Slice encode(StepRecord step, int format) {
    return format >= Formats.SIXTH && isMostlyCompressed(step)
        ? Slice.of(Codec.encode(step, format))
        : Slice.of(compress(Codec.encode(step, format, PLAIN::atLeast)).copy());
  }

  private static boolean isMostlyCompressed(StepRecord step) {
    byte[] blocks = step.output() == null ? null : step.output().blocks();
    return blocks != null && (step.args() == null || step.args().size() < blocks.length);
  }

  /** A piece of a value, as {@link #compress} gives it. */
  public static Slice piece(Json value, int number) {
    byte[] blocks = value.blocks();
    if (blocks == null) {
      return compress(Slice.of(ValuePiece.cut(value, number)));
    }
    ByteBuffer block = CompressedText.block(blocks, number);
    var out = ByteBuffer.wrap(SHORTENED.atLeast(HEADER_BYTES + block.remaining()));
    return Slice.remainingIn(
        out.put(MARK).putInt(ValuePiece.sizeOf(value, number)).put(block).flip());
  }

  /** Gives the same unless it can be shortened. The result is lent until this thread's next. */
  public static Slice compress(Slice plain) {
    if (plain.length() < CompressedText.MIN_BYTES) {
      return plain;
    }
    byte[] out = SHORTENED.atLeast(HEADER_BYTES + CompressedText.roomFor(plain.length()));
    ByteBuffer.wrap(out).put(MARK).putInt(plain.length());
    int length = HEADER_BYTES + CompressedText.compress(plain.buffer(), out, HEADER_BYTES);
    return length < plain.length() ? new Slice(out, 0, length) : plain;
  }

  /** A copy of what {@link #compress} was given. */
  public static byte[] expand(Slice stored) {
    return stored.first() == MARK ? expand(stored, byte[]::new).array() : stored.copy();
  }

  private static Slice expand(Slice stored, IntFunction<byte[]> room) {
    int length = stored.from(1).buffer().getInt();
    byte[] plain = room.apply(length);
    CompressedText.expand(stored.from(HEADER_BYTES).buffer(), length, plain, 0);
    return new Slice(plain, 0, length);
  }

  /** Not for a type that holds a {@link Slice}, which would point into an array that is reused. */
  public static <T> T decode(Slice stored, Class<T> type) {
    return Codec.decode(stored.first() == MARK ? expand(stored, PLAIN::atLeast) : stored, type);
  }
}
