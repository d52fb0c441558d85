package dev.forkline.worker.secret;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.forkline.runbook.call.Payload;
import dev.forkline.runbook.expression.WorkRation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A secret is the file {@code DIRECTORY/namespace/name}, or else the variable {@code
 * FORKLINE_SECRET_NAMESPACE__NAME}. A pool's worker serves one namespace, and has only the files
 * {@code DIRECTORY/name}. No name reaches another file, variable or namespace.
 */
public final class Secrets {
  private static final String PREFIX = "FORKLINE_SECRET_";
  static final int MAX_BYTES = 1 << 20;
  private static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_-]*");

  /**
   * No two of these have one spelling in capitals and underscores, and none holds the separator.
   */
  private static final Pattern SPELLABLE = Pattern.compile("[a-z][a-z0-9]*(-[a-z0-9]+)*");

  /** A read from any other kind of file system, such as NFS, may hang. */
  private static final Set<String> LOCAL_STORES =
      Set.of("tmpfs", "ramfs", "overlay", "ext4", "xfs", "btrfs", "zfs", "apfs");

  /** A file that has just been changed may be changed again with the same time. */
  private static final long SETTLING_MILLIS = 3_000;

  private record FileEdition(Path file, @Nullable Object key, FileTime changedAt, long size) {}

  private final Cache<FileEdition, String> texts =
      CacheBuilder.newBuilder()
          .expireAfterWrite(Duration.ofSeconds(1))
          .maximumWeight(MAX_BYTES)
          .<FileEdition, String>weigher((_, text) -> 256 + text.length())
          .build();
  private final @Nullable Path directory;
  private final boolean mayHang;
  private final Map<String, String> environment;
  private final boolean byNamespace;

  public Secrets(@Nullable Path directory, Map<String, String> environment) {
    this(directory, environment, true);
  }

  public static Secrets ofPool(@Nullable Path directory) {
    return new Secrets(directory, Map.of(), false);
  }

  private Secrets(@Nullable Path directory, Map<String, String> environment, boolean byNamespace) {
    this.byNamespace = byNamespace;
    this.directory = directory;
    mayHang = directory != null && !isLocal(directory);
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
    if (mayHang) {
      WorkRation.spendHere(Integer.MAX_VALUE); // Not on the worker's own thread.
    }
    String value =
        directory == null
            ? null
            : read(directory.resolve(byNamespace ? namespace : "").resolve(name));
    if (value == null && SPELLABLE.matcher(namespace).matches()) {
      String variable = PREFIX + namespace + "__" + name;
      value = environment.get(variable.toUpperCase(Locale.ROOT).replace('-', '_'));
    }
    // An empty file is most likely one that is being rewritten.
    return value == null || value.isBlank() ? null : value.replace("\uFEFF", "").strip();
  }

  /**
   * Looked at for each call, so a rotated secret is used at once. Null if there is no such file.
   *
   * @throws UncheckedIOException if there is one that cannot be used
   */
  private @Nullable String read(Path file) {
    try {
      BasicFileAttributes found = attributesOf(file);
      if (found == null || !found.isRegularFile()) {
        return null;
      }
      if (found.size() > MAX_BYTES) {
        throw new IOException("its file is larger than 1 MiB");
      }
      var edition = new FileEdition(file, found.fileKey(), found.lastModifiedTime(), found.size());
      String text = texts.getIfPresent(edition);
      if (text == null) {
        boolean isSettled =
            edition.changedAt().toMillis() < System.currentTimeMillis() - SETTLING_MILLIS;
        text = decoded(Files.readAllBytes(file));
        if (isSettled && !mayHang) {
          texts.put(edition, text);
        }
      }
      return text;
    } catch (NoSuchFileException replaced) {
      return null;
    } catch (IOException e) {
      // The file system's own message would show the worker's paths.
      String why = e instanceof FileSystemException ? "its file cannot be opened" : e.getMessage();
      throw new UncheckedIOException(
          "this worker cannot read the secret " + file.getFileName() + ": " + why, e);
    }
  }

  private static @Nullable BasicFileAttributes attributesOf(Path file) {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class);
    } catch (IOException notThere) {
      return null;
    }
  }

  private static boolean isLocal(Path directory) {
    try {
      return LOCAL_STORES.contains(Files.getFileStore(directory).type());
    } catch (IOException notThereYet) {
      return false;
    }
  }

  /** Windows PowerShell saves UTF-16, with a byte order mark. */
  private static String decoded(byte[] bytes) throws IOException {
    String start = HexFormat.of().formatHex(bytes, 0, Math.min(2, bytes.length));
    if (start.equals("fffe") || start.equals("feff")) {
      return new String(bytes, UTF_16);
    }
    if (!Payload.isUtf8Text(bytes)) {
      throw new IOException("its file is neither UTF-8, nor UTF-16 with a byte order mark");
    }
    return new String(bytes, UTF_8);
  }
}
