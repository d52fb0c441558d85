package dev.forkline.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.json.Scratch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Builds one encoding. A long value is only noted, and is copied once, into the result. A thread
 * must finish one before it begins the next, since they share a buffer.
 */
public final class ByteWriter {
  private static final int LONG_VALUE_BYTES = 128;
  private static final int MAX_NUMBER_BYTES = 10;

  private static final Scratch BUFFER = new Scratch();

  private record Insert(int at, byte[] array, int offset, int length) {}

  private final List<Insert> inserts = new ArrayList<>();
  private int insertedBytes;
  private byte[] buffer = BUFFER.atLeast(256);
  private int size;

  /** The format that its reader has reached. */
  final int format;

  ByteWriter(int format) {
    this.format = format;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    writeLong(value);
  }

  /** The sign goes last, so that a small number is short on either side of zero. */
  public void writeLong(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  public void writeFloat(float value) {
    writeDouble(value);
  }

  /** Reversed, a round number ends early. */
  public void writeDouble(double value) {
    writeUnsigned(Long.reverse(Double.doubleToLongBits(value)));
  }

  /** Seven bits in each byte, lowest first. */
  public void writeUnsigned(long value) {
    reserve(MAX_NUMBER_BYTES);
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      buffer[size++] = (byte) (rest | 0x80);
    }
    buffer[size++] = (byte) rest;
  }

  void writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
  }

  void writeTag(char tag) {
    writeByte(tag >> 8);
    writeByte(tag);
  }

  void writeText(String text) {
    int start = size;
    int length = text.length();
    writeUnsigned(length);
    reserve(length);
    int allBits = 0;
    for (int i = 0; i < length; i++) {
      char next = text.charAt(i);
      allBits |= next;
      buffer[size + i] = (byte) next;
    }
    size += length;
    if (allBits >= 0x80) {
      size = start;
      byte[] bytes = wellFormed(text).getBytes(UTF_8);
      writeBytes(bytes, 0, bytes.length);
    }
  }

  /** JSON can spell half a surrogate pair, which Java would write as a question mark. */
  private static String wellFormed(String text) {
    var mended = new StringBuilder(text.length());
    text.codePoints()
        .map(point -> Character.getType(point) == Character.SURROGATE ? 0xfffd : point)
        .forEach(mended::appendCodePoint);
    return mended.toString();
  }

  void writeBytes(byte[] array, int offset, int length) {
    writeUnsigned(length);
    if (length >= LONG_VALUE_BYTES) {
      inserts.add(new Insert(size, array, offset, length));
      insertedBytes = Math.addExact(insertedBytes, length);
    } else {
      reserve(length);
      System.arraycopy(array, offset, buffer, size, length);
      size += length;
    }
  }

  Slice finish(IntFunction<byte[]> room) {
    int length = Math.addExact(size, insertedBytes);
    byte[] all = room.apply(length);
    int from = 0;
    int to = 0;
    for (Insert insert : inserts) {
      System.arraycopy(buffer, from, all, to, insert.at() - from);
      to += insert.at() - from;
      from = insert.at();
      System.arraycopy(insert.array(), insert.offset(), all, to, insert.length());
      to += insert.length();
    }
    System.arraycopy(buffer, from, all, to, size - from);
    return new Slice(all, 0, length);
  }

  private void reserve(int bytes) {
    if (bytes > buffer.length - size) {
      byte[] larger = BUFFER.atLeast(Math.max(Math.addExact(size, bytes), 2 * buffer.length));
      System.arraycopy(buffer, 0, larger, 0, size);
      buffer = larger;
    }
  }
}
