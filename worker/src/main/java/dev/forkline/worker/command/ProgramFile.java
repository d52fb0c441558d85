package dev.forkline.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.transport.config.CommandConfig;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds out beforehand that a program cannot be started. Afterwards nothing proves that, since a
 * program that ran can end with any code and any words.
 */
final class ProgramFile {
  private static final Pattern INTERPRETER = Pattern.compile("#![ \\t]*([^ \\t\\n\\x00]+)");

  /** Linux reads no more of a script's first line. */
  private static final int HEAD_BYTES = 256;

  private ProgramFile() {}

  static void requireRunnable(CommandConfig command, String searchPath) throws NoSuchFileException {
    String name = command.words().getFirst();
    Path file =
        (name.contains("/") ? Stream.of("") : Stream.of(searchPath.split(":", -1)))
            .map(folder -> command.directory().resolve(folder).resolve(name))
            .filter(ProgramFile::isRunnable)
            .findFirst()
            .orElseThrow(
                () -> new NoSuchFileException(name, null, "it is missing, or not executable"));
    Matcher named = INTERPRETER.matcher(head(file));
    if (named.lookingAt() && !isRunnable(command.directory().resolve(named.group(1)))) {
      throw new NoSuchFileException(
          name,
          null,
          named.group(1).endsWith("\r")
              ? "it has Windows line ends"
              : "its interpreter " + named.group(1) + " is missing, or not executable");
    }
  }

  private static boolean isRunnable(Path file) {
    return Files.isRegularFile(file) && Files.isExecutable(file);
  }

  private static String head(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      return new String(in.readNBytes(HEAD_BYTES), UTF_8);
    } catch (IOException unreadable) {
      return ""; // A binary runs all the same.
    }
  }
}
