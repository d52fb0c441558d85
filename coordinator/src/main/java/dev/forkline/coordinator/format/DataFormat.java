package dev.forkline.coordinator.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.core.codec.Formats;
import dev.forkline.replication.disk.Sectors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The label that keeps an older Forkline out of a newer one's data directory. It is checked before
 * any other file is read, because a start repairs or sets aside what it cannot make sense of.
 *
 * <p>The label has no checksum, or an older release would take it for damaged. A sealed copy beside
 * it is raised first, and tells a flipped bit from a newer release.
 */
public final class DataFormat {
  private static final Pattern LABEL = Pattern.compile("Forkline data, format (\\d{1,9})\\R");

  private final Path file;
  private final Path copy;
  private volatile int format;

  /** Refuses a newer label, and replaces a missing or damaged one. */
  public DataFormat(Path file) throws IOException {
    this.file = file;
    copy = copyOf(file);
    int labelled = readLabel();
    int sealed = readCopy();
    boolean flipped = sealed > 0 && Integer.bitCount(labelled ^ sealed) == 1;
    format = flipped ? sealed : Math.max(Formats.FIRST, Math.max(labelled, sealed));
    if (format > Formats.NEWEST) {
      throw new IOException(
          "%s says format %d, and this version of Forkline reads up to %d. Upgrade this node."
              .formatted(file, format, Formats.NEWEST));
    }
    // An older label stays as it is until the format rises, since this start may yet be refused.
    if (format >= Formats.OLDEST_LINKED && (labelled != format || sealed != format)) {
      write(format);
    }
  }

  /** For a directory that has been emptied of all else. */
  public static void erase(Path file) throws IOException {
    Files.deleteIfExists(file);
    Files.deleteIfExists(copyOf(file));
  }

  private static Path copyOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".sealed");
  }

  /** 0 if it is missing or damaged. */
  private int readLabel() throws IOException {
    String text = Files.exists(file) ? new String(Sectors.readable(file), ISO_8859_1) : "";
    Matcher label = LABEL.matcher(text);
    return label.matches() ? Integer.parseInt(label.group(1)) : 0;
  }

  private int readCopy() throws IOException {
    try {
      return requireNonNullElse(ChecksummedFile.read(copy, Integer.class), 0);
    } catch (ChecksummedFile.DamagedException e) {
      return 0;
    }
  }

  public int get() {
    return format;
  }

  public synchronized void raiseTo(int next) throws IOException {
    if (next > format) {
      write(next);
      format = next;
    }
  }

  private void write(int number) throws IOException {
    ChecksummedFile.write(copy, number);
    Files.writeString(file, "Forkline data, format " + number + "\n");
    ChecksummedFile.sync(file);
    ChecksummedFile.sync(file.toAbsolutePath().resolveSibling("."));
  }
}
