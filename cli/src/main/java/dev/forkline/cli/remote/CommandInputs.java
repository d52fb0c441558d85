package dev.forkline.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Durations;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.file.SourceFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;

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

  /** The values of a repeated {@code --label}, as an object. */
  public static ObjectNode labels(List<String> given) {
    ObjectNode labels = JsonNodeFactory.instance.objectNode();
    for (String label : given) {
      String[] parts = label.split("=", 2);
      if (parts.length < 2) {
        throw new IllegalArgumentException(
            "Write a label as NAME=VALUE, such as service=" + label + ".");
      }
      if (labels.has(parts[0])) {
        throw new IllegalArgumentException("The label " + parts[0] + " is given twice.");
      }
      labels.put(parts[0], parts[1]);
    }
    return labels;
  }

  /** A time, or a duration before now, as the API takes it. */
  public static String moment(String text) {
    try {
      return text.contains("-")
          ? OffsetDateTime.parse(text).toInstant().toString()
          : Instant.ofEpochMilli(System.currentTimeMillis() - Durations.parseMillis(text))
              .toString();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(text + " is not a time like 2027-01-04T03:00:00Z.", e);
    }
  }
}
