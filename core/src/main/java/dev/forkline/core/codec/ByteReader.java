package dev.forkline.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Reads one encoding, which may be damaged or hostile. It believes no length that the bytes left
 * could not fill, and each refusal is an {@link IllegalArgumentException}.
 */
public final class ByteReader {
  private static final int MAX_DEPTH = 100;

  private final byte[] bytes;
  private final int start;
  private final int end;
  private int at;
  private int depth;

  private int itemsLeft = Integer.MAX_VALUE;
  private boolean takesCompressed = true;

  ByteReader(Slice input) {
    bytes = input.array();
    start = input.offset();
    end = start + input.length();
    at = start;
  }

  public boolean readBoolean() {
    int value = readByte();
    require(value <= 1, "a truth is neither true nor false");
    return value == 1;
  }

  public int readInt() {
    long value = readLong();
    require(value == (int) value, "a number is too large");
    return (int) value;
  }

  public long readLong() {
    long folded = readUnsigned();
    return (folded >>> 1) ^ -(folded & 1);
  }

  public float readFloat() {
    return (float) readDouble();
  }

  public double readDouble() {
    return Double.longBitsToDouble(Long.reverse(readUnsigned()));
  }

  /** A bit for each of a record's components that may be null, set if it is not. */
  public long readPresence(int components) {
    long bits = readUnsigned();
    require(bits >>> components == 0, "a record has an unknown component");
    return bits;
  }

  int readByte() {
    require(at < end, "it is cut short");
    return bytes[at++] & 0xff;
  }

  char readTag() {
    return (char) (readByte() << 8 | readByte());
  }

  /** Of things that each take a byte or more. */
  int readCount() {
    long count = readUnsigned();
    require(count >= 0 && count <= end - at, "a length runs past its end");
    return (int) count;
  }

  /** A few bytes of a compressed value can stand for any number. */
  void refuseCompressed() {
    takesCompressed = false;
  }

  boolean takesCompressed() {
    return takesCompressed;
  }

  void allowItems(int most) {
    itemsLeft = most;
  }

  /** Of a collection or map, whose items take far more room than their bytes. */
  int readItemCount() {
    int count = readCount();
    require(count <= itemsLeft, "it has too many items");
    itemsLeft -= count;
    return count;
  }

  String readText() {
    int length = readCount();
    at += length;
    return new String(bytes, at - length, length, UTF_8);
  }

  Slice readSlice() {
    int length = readCount();
    at += length;
    return new Slice(bytes, at - length, length);
  }

  Object readNested(Layout layout) {
    require(++depth <= MAX_DEPTH, "it is nested too deeply");
    Object value = layout.read(this);
    depth--;
    return value;
  }

  void requireEnd() {
    require(at == end, "bytes follow its end");
  }

  int position() {
    return at - start;
  }

  private long readUnsigned() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = readByte();
      require(shift < 63 || next <= 1, "a number is too large");
      value |= (next & 0x7fL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
