package dev.forkline.store.history;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Slice;
import dev.forkline.core.history.BatchPacker;
import dev.forkline.core.state.Batch;
import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/**
 * Shortens an encoded record, or a piece of JSON, with LZ4. Neither starts with a zero byte, so
 * that marks the result.
 */
public final class Compressor {
  private static final byte MARK = 0;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** Anything smaller has too few repeats. */
  private static final int MIN_BYTES = 192;

  private static final ThreadLocal<Lz4Compressor> LZ4 = ThreadLocal.withInitial(Lz4Compressor::new);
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
        : BatchPacker.pack(
            decided, BatchPacker.INLINE_BYTES, step -> Slice.of(encode(step, format).copy()));
  }

  private static Slice encode(Object record, int format) {
    return compress(Codec.encode(record, format, PLAIN::atLeast));
  }

  /** Gives the same unless it can be shortened. The result is lent until this thread's next. */
  public static Slice compress(Slice plain) {
    if (plain.length() < MIN_BYTES) {
      return plain;
    }
    Lz4Compressor lz4 = LZ4.get();
    int most = lz4.maxCompressedLength(plain.length());
    byte[] out = SHORTENED.atLeast(HEADER_BYTES + most);
    ByteBuffer.wrap(out).put(MARK).putInt(plain.length());
    int length =
        HEADER_BYTES
            + lz4.compress(plain.array(), plain.offset(), plain.length(), out, HEADER_BYTES, most);
    return length < plain.length() ? new Slice(out, 0, length) : plain;
  }

  /** A copy of what {@link #compress} was given. */
  public static byte[] expand(Slice stored) {
    return stored.first() == MARK ? expand(stored, byte[]::new).array() : stored.copy();
  }

  private static Slice expand(Slice stored, IntFunction<byte[]> room) {
    int length = stored.from(1).buffer().getInt();
    byte[] plain = room.apply(length);
    Slice body = stored.from(HEADER_BYTES);
    int made =
        new Lz4Decompressor()
            .decompress(body.array(), body.offset(), body.length(), plain, 0, length);
    return new Slice(plain, 0, made);
  }

  /** Not for a type that holds a {@link Slice}, which would point into an array that is reused. */
  public static <T> T decode(Slice stored, Class<T> type) {
    return Codec.decode(stored.first() == MARK ? expand(stored, PLAIN::atLeast) : stored, type);
  }
}
