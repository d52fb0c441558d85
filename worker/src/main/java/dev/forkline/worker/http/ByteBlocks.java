package dev.forkline.worker.http;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * Bytes that take about their own size on the heap, however small the pieces in which they come.
 */
public final class ByteBlocks {
  private static final int MAX_SPARE_BYTES = 8 << 10;

  private final List<byte[]> blocks = new ArrayList<>(1);
  private int size;
  private int spare;

  /** Makes room for so many in one block, which {@link #take} need not copy. It must be empty. */
  void expect(int bytes) {
    spare = bytes;
    blocks.add(new byte[bytes]);
  }

  /** Reads all that the buffer has. */
  public void add(ByteBuf bytes) {
    while (bytes.isReadable()) {
      if (spare == 0) {
        spare = Math.max(bytes.readableBytes(), Math.min(size, MAX_SPARE_BYTES));
        blocks.add(new byte[spare]);
      }
      int count = Math.min(spare, bytes.readableBytes());
      bytes.readBytes(blocks.getLast(), blocks.getLast().length - spare, count);
      spare -= count;
      size += count;
    }
  }

  public int size() {
    return size;
  }

  /** Gives all of them, and keeps none. */
  public byte[] take() {
    return take(size);
  }

  /** Gives at most so many from the start, and keeps none. */
  byte[] take(int most) {
    int count = Math.min(size, most);
    boolean exact = blocks.size() == 1 && count == blocks.getFirst().length;
    byte[] whole = exact ? blocks.getFirst() : new byte[count];
    for (int index = 0, at = 0; !exact && at < count; at += blocks.get(index++).length) {
      byte[] block = blocks.get(index);
      System.arraycopy(block, 0, whole, at, Math.min(block.length, count - at));
    }
    clear();
    return whole;
  }

  public void clear() {
    blocks.clear();
    size = 0;
    spare = 0;
  }
}
