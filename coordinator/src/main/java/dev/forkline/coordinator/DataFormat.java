package dev.forkline.coordinator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.forkline.coordinator.process.Sealed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The label that keeps an older Forkline out of a newer one's data directory. It is checked before
 * any other file is read, because a start repairs or sets aside what it cannot make sense of.
 */
final class DataFormat {
  /** Raise it with any change that the release before could not read. */
  private static final int CURRENT = 1;

  private static final Pattern LABEL = Pattern.compile("Forkline data, format (\\d{1,9})\\R");

  private DataFormat() {}

  /** Refuses a newer label, and replaces an older, missing or damaged one. */
  static void claim(Path file) throws IOException {
    Matcher label = LABEL.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    int found = label.matches() ? Integer.parseInt(label.group(1)) : 0;
    if (found > CURRENT) {
      throw new IOException(
          "%s says format %d, and this version of Forkline reads up to %d. Upgrade this node."
              .formatted(file, found, CURRENT));
    }
    if (found < CURRENT) {
      Files.writeString(file, "Forkline data, format " + CURRENT + "\n");
      Sealed.sync(file);
      Sealed.sync(file.toAbsolutePath().resolveSibling("."));
    }
  }
}
