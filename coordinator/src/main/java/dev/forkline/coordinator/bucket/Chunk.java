package dev.forkline.coordinator.bucket;

import com.google.common.hash.Hashing;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One object's bytes.
 *
 * @param backup the number of the backup that brought it. Bytes that are deleted and needed again
 *     so get another name, which no late DELETE can hit.
 * @param opening a hash of its first {@link #OPENING_BYTES}, by which it is found in other files
 */
@Since(Formats.SIXTH)
public record Chunk(long backup, String sha256, int length, long opening) {
  static final int MAX_BYTES = 4 << 20;
  static final int OPENING_BYTES = 32;

  private static final Pattern NAME = Pattern.compile("([0-9]{1,18})-[0-9a-f]{64}");

  static Chunk of(long backup, byte[] bytes) {
    long opening = 0;
    for (int i = 0; i < Math.min(bytes.length, OPENING_BYTES); i++) {
      opening = roll(opening, bytes[i]);
    }
    return new Chunk(backup, Hashing.sha256().hashBytes(bytes).toString(), bytes.length, opening);
  }

  /** Each byte has been shifted out after {@link #OPENING_BYTES} more. */
  static long roll(long hash, byte next) {
    return (hash << (Long.SIZE / OPENING_BYTES)) + (next + 129L) * 0x9E3779B97F4A7C15L;
  }

  /** Empty if that is not a chunk's name. */
  static OptionalLong backupIn(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches() ? OptionalLong.of(Long.parseLong(parts.group(1))) : OptionalLong.empty();
  }

  /** A name alone tells whether these are its bytes. */
  static boolean isNameOf(String name, byte[] bytes) {
    return name.endsWith("-" + Hashing.sha256().hashBytes(bytes));
  }

  String name() {
    return backup + "-" + sha256;
  }

  boolean holds(byte[] bytes) {
    return equals(of(backup, bytes));
  }
}
