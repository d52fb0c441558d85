package dev.forkline.coordinator.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.forkline.coordinator.process.Sealed;
import dev.forkline.core.codec.Formats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The label that keeps an older Forkline out of a newer one's data directory. It is checked before
 * any other file is read, because a start repairs or sets aside what it cannot make sense of.
 */
public final class DataFormat {
  private static final Pattern LABEL = Pattern.compile("Forkline data, format (\\d{1,9})\\R");

  private final Path file;
  private volatile int format;

  /** Refuses a newer label, and replaces a missing or damaged one. */
  public DataFormat(Path file) throws IOException {
    this.file = file;
    Matcher label = LABEL.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    format = label.matches() ? Integer.parseInt(label.group(1)) : 0;
    if (format > Formats.NEWEST) {
      throw new IOException(
          "%s says format %d, and this version of Forkline reads up to %d. Upgrade this node."
              .formatted(file, format, Formats.NEWEST));
    }
    raiseTo(Formats.FIRST);
  }

  int get() {
    return format;
  }

  public synchronized void raiseTo(int next) throws IOException {
    if (next > format) {
      Files.writeString(file, "Forkline data, format " + next + "\n");
      Sealed.sync(file);
      Sealed.sync(file.toAbsolutePath().resolveSibling("."));
      format = next;
    }
  }
}
