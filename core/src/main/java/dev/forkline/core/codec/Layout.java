package dev.forkline.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * How the values of one type lie in bytes. Each takes one byte at least. It is public only for the
 * classes that {@link RecordCompiler} puts beside their records.
 */
public abstract class Layout {
  protected Layout() {}

  public abstract void write(Object value, ByteWriter out);

  public abstract Object read(ByteReader in);

  public static long bitIfPresent(@Nullable Object value, long bit) {
    return value == null ? 0 : bit;
  }

  public final void writeIfPresent(@Nullable Object value, ByteWriter out) {
    if (value != null) {
      write(value, out);
    }
  }

  public final @Nullable Object readIfPresent(ByteReader in, long bit) {
    return bit == 0 ? null : read(in);
  }
}
