package dev.forkline.worker.secret;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A secret is the file {@code DIRECTORY/namespace/name}, or else the variable {@code
 * FORKLINE_SECRET_NAMESPACE__NAME}. No name reaches another file, variable or namespace.
 */
public final class Secrets {
  private static final String PREFIX = "FORKLINE_SECRET_";
  private static final int MAX_BYTES = 1 << 20;
  private static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_-]*");

  /**
   * No two of these have one spelling in capitals and underscores, and none holds the separator.
   */
  private static final Pattern SPELLABLE = Pattern.compile("[a-z][a-z0-9]*(-[a-z0-9]+)*");

  private final @Nullable Path directory;
  private final Map<String, String> environment;

  public Secrets(@Nullable Path directory, Map<String, String> environment) {
    this.directory = directory;
    this.environment = environment;
  }

  /** For one call. */
  public Keyring keyring(String namespace) {
    return new Keyring(name -> find(namespace, name));
  }

  private @Nullable String find(String namespace, String name) {
    if (!NAME.matcher(namespace).matches() || !NAME.matcher(name).matches()) {
      return null;
    }
    String value = directory == null ? null : read(directory.resolve(namespace).resolve(name));
    if (value == null && SPELLABLE.matcher(namespace).matches()) {
      String variable = PREFIX + namespace + "__" + name;
      value = environment.get(variable.toUpperCase(Locale.ROOT).replace('-', '_'));
    }
    // An empty file is most likely one that is being rewritten.
    return value == null || value.isBlank() ? null : value.replace("\uFEFF", "").strip();
  }

  /** Read afresh for each call, so a rotated secret is used at once. */
  private static @Nullable String read(Path file) {
    try {
      return Files.isRegularFile(file) && Files.size(file) <= MAX_BYTES
          ? Files.readString(file)
          : null;
    } catch (IOException unreadable) {
      return null;
    }
  }
}
