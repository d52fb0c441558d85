package dev.forkline.coordinator.bucket;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a backup in a bucket, such as {@code 00000042-20270110T113000.250Z-5f3a9c01-0b77e2d4}.
 *
 * @param number rises with each that is made. Rivals for the same place share it.
 * @param at the time of day, in epoch milliseconds. It holds all that was shown before.
 * @param tag sets it apart from its rivals
 * @param baseTag that of the backup which it was built on, whose number is one less
 */
@Since(Formats.SIXTH)
public record BackupId(long number, long at, int tag, int baseTag) {
  static final int NO_BASE = 0;

  static final Comparator<BackupId> OLDEST_FIRST =
      Comparator.comparingLong(BackupId::number)
          .thenComparingLong(BackupId::at)
          .thenComparingInt(BackupId::tag);

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);
  private static final Pattern NAME =
      Pattern.compile("([0-9]{8,18})-([0-9T.]+Z)-([0-9a-f]{8})-([0-9a-f]{8})");

  /** Empty if that is not a backup's name. */
  static Optional<BackupId> parse(String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new BackupId(
              Long.parseLong(parts.group(1)),
              TIME.parse(parts.group(2), Instant::from).toEpochMilli(),
              Integer.parseUnsignedInt(parts.group(3), 16),
              Integer.parseUnsignedInt(parts.group(4), 16)));
    } catch (DateTimeParseException notOurs) {
      return Optional.empty();
    }
  }

  boolean isBuiltOn(BackupId other) {
    return other.number == number - 1 && other.tag == baseTag;
  }

  public String name() {
    return String.format(
        Locale.ROOT,
        "%08d-%s-%08x-%08x",
        number,
        TIME.format(Instant.ofEpochMilli(at)),
        tag,
        baseTag);
  }
}
