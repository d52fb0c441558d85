package dev.forkline.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.file.SourceFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads what a user hands to a command. */
public final class CommandInputs {
  private CommandInputs() {}

  /**
   * A file, or standard input for "-". One byte past the limit is read, for the reader to refuse.
   */
  public static SourceFile read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory.");
    }
    boolean piped = file.toString().equals("-");
    try (InputStream in = piped ? System.in : Files.newInputStream(file)) {
      return new SourceFile(
          piped ? "stdin" : file.toString(), in.readNBytes(Limits.MAX_FILE_BYTES + 1));
    }
  }

  /** The JSON that an option holds. */
  public static JsonNode json(String option, String text) {
    try {
      return Json.parse(text).tree();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(option + " is not JSON: " + e.getMessage(), e);
    }
  }
}
