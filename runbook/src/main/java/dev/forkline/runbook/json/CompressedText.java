package dev.forkline.runbook.json;

import io.airlift.compress.MalformedInputException;
import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A text as LZ4 blocks, each after four bytes of its length. The form is stored and sent. Each
 * block can be expanded by itself, so a store keeps those of a large value as its pieces.
 */
public final class CompressedText {
  /** How much of the text each block but the last holds. */
  public static final int BLOCK_BYTES = 128 << 10;

  /** Anything smaller has too few repeats. */
  public static final int MIN_BYTES = 192;

  private static final ThreadLocal<Lz4Compressor> LZ4 = ThreadLocal.withInitial(Lz4Compressor::new);
  private static final Scratch SHORTENED = new Scratch();

  private CompressedText() {}

  /** Null unless that saves an eighth. */
  public static byte @Nullable [] of(byte[] text) {
    if (text.length < MIN_BYTES) {
      return null;
    }
    int worthwhile = text.length - text.length / 8;
    int most = roomFor(Math.min(text.length, BLOCK_BYTES));
    var out = ByteBuffer.wrap(SHORTENED.atLeast(worthwhile + Integer.BYTES + most));
    for (int from = 0; from < text.length; from += BLOCK_BYTES) {
      int start = out.position() + Integer.BYTES;
      var part = ByteBuffer.wrap(text, from, Math.min(BLOCK_BYTES, text.length - from));
      int length = compress(part, out.array(), start);
      if (out.putInt(length).position(start + length).position() > worthwhile) {
        return null;
      }
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  /** The most that a block of so many bytes can take. */
  public static int roomFor(int bytes) {
    return LZ4.get().maxCompressedLength(bytes);
  }

  /** Writes one block, and returns its length. */
  public static int compress(ByteBuffer text, byte[] into, int offset) {
    int start = text.arrayOffset() + text.position();
    return LZ4.get()
        .compress(text.array(), start, text.remaining(), into, offset, into.length - offset);
  }

  /**
   * Writes the text into an array.
   *
   * @throws IllegalArgumentException if the blocks are not those of a text of this size
   */
  public static void expand(byte[] blocks, int size, byte[] into, int offset) {
    var in = ByteBuffer.wrap(blocks);
    for (int done = 0; done < size; done += BLOCK_BYTES) {
      expand(next(in), Math.min(BLOCK_BYTES, size - done), into, offset + done);
    }
  }

  /** The same for one block. */
  public static void expand(ByteBuffer block, int size, byte[] into, int offset) {
    int start = block.arrayOffset() + block.position();
    try {
      int made =
          new Lz4Decompressor()
              .decompress(block.array(), start, block.remaining(), into, offset, size);
      if (made != size) {
        throw new IllegalArgumentException("a compressed block is cut short");
      }
    } catch (MalformedInputException e) {
      throw new IllegalArgumentException("a compressed block is damaged", e);
    }
  }

  /** One block, without its length. It is no copy. */
  public static ByteBuffer block(byte[] blocks, int number) {
    var in = ByteBuffer.wrap(blocks);
    for (int passed = 0; passed < number; passed++) {
      next(in);
    }
    return next(in);
  }

  private static ByteBuffer next(ByteBuffer in) {
    int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
    if (length < 0 || length > in.remaining()) {
      throw new IllegalArgumentException("a compressed block runs past its end");
    }
    ByteBuffer block = in.slice(in.position(), length);
    in.position(in.position() + length);
    return block;
  }
}
