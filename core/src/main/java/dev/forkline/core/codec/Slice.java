package dev.forkline.core.codec;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A part of an array that nobody changes. It is encoded like a {@code byte[]}, but is decoded with
 * no copy, so it keeps its whole message on the heap.
 */
public final class Slice {
  private final byte[] array;
  private final int offset;
  private final int length;

  public Slice(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = Objects.checkFromIndexSize(offset, length, array.length);
    this.length = length;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Slice of(byte[] whole) {
    return new Slice(whole, 0, whole.length);
  }

  public static Slice remainingIn(ByteBuffer buffer) {
    return new Slice(buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining());
  }

  /** Without its first so many bytes. */
  public Slice from(int skipped) {
    return new Slice(array, offset + skipped, length - skipped);
  }

  public byte first() {
    return array[offset + Objects.checkIndex(0, length)];
  }

  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  public ByteBuffer buffer() {
    return ByteBuffer.wrap(array, offset, length);
  }

  @JsonValue
  public byte[] copy() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Slice slice && buffer().equals(slice.buffer());
  }

  @Override
  public int hashCode() {
    return buffer().hashCode();
  }

  @Override
  public String toString() {
    return length + " bytes";
  }
}
