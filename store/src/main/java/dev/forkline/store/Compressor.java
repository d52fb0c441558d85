package dev.forkline.store;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;

/**
 * Shortens an encoded record, or a piece of JSON, with LZ4. Neither starts with a zero byte, so
 * that marks the result. An instance is for one thread at a time.
 */
public final class Compressor {
  private static final byte MARK = 0;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** Anything smaller has too few repeats. */
  private static final int MIN_BYTES = 192;

  private static final int MAX_KEPT_BYTES = 96 << 10;

  private final Lz4Compressor lz4 = new Lz4Compressor();
  private byte[] scratch = {};

  /**
   * For a leader, from the fourth format on. It spares the log and the links half their bytes, and
   * each replica the same work.
   */
  public Batch compressSteps(Batch batch) {
    var facts = new ArrayList<>(batch.facts());
    facts.replaceAll(
        fact ->
            fact instanceof Fact.StepEncoded(var key, int index, var step)
                ? new Fact.StepEncoded(key, index, compress(step))
                : fact);
    return new Batch(facts);
  }

  /** Gives the same array unless it can be shortened. */
  byte[] compress(byte[] plain) {
    if (plain.length < MIN_BYTES) {
      return plain;
    }
    int most = HEADER_BYTES + lz4.maxCompressedLength(plain.length);
    byte[] out = scratch.length >= most ? scratch : new byte[most];
    if (out.length <= MAX_KEPT_BYTES) {
      scratch = out;
    }
    ByteBuffer.wrap(out).put(MARK).putInt(plain.length);
    int length =
        HEADER_BYTES + lz4.compress(plain, 0, plain.length, out, HEADER_BYTES, most - HEADER_BYTES);
    return length < plain.length ? Arrays.copyOf(out, length) : plain;
  }

  /** What {@link #compress} was given, if its result fills the array from this place on. */
  static byte[] expand(byte[] stored, int from) {
    if (stored[from] != MARK) {
      return Arrays.copyOfRange(stored, from, stored.length);
    }
    byte[] plain = new byte[ByteBuffer.wrap(stored).getInt(from + 1)];
    int start = from + HEADER_BYTES;
    new Lz4Decompressor().decompress(stored, start, stored.length - start, plain, 0, plain.length);
    return plain;
  }

  static <T> T decode(byte[] stored, int from, Class<T> type) {
    return stored[from] == MARK
        ? Codec.decode(expand(stored, from), type)
        : Codec.decode(stored, from, stored.length - from, type);
  }
}
