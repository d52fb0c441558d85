package dev.forkline.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/** The JWTs of {@code forkline login}, in a file for each address, so that none goes to another. */
public final class SavedLogins {
  private SavedLogins() {}

  public static void save(List<URI> nodes, String jwt) throws IOException {
    for (URI node : nodes) {
      Path file = fileOf(node);
      // Only its owner can read a temporary file.
      Path draft =
          Files.createTempFile(
              Files.createDirectories(requireNonNull(file.getParent())), "", ".new");
      Files.move(Files.writeString(draft, jwt), file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Returns whether any was saved. */
  public static boolean forget(List<URI> nodes) throws IOException {
    boolean any = false;
    for (URI node : nodes) {
      any |= Files.deleteIfExists(fileOf(node));
    }
    return any;
  }

  /** Empty unless one sign-in named all these addresses. */
  static Optional<String> of(List<URI> nodes) throws IOException {
    var jwts = new HashSet<String>();
    for (URI node : nodes) {
      if (!Files.exists(fileOf(node))) {
        return Optional.empty();
      }
      jwts.add(Files.readString(fileOf(node)));
    }
    return jwts.size() == 1 ? jwts.stream().findAny() : Optional.empty();
  }

  private static Path fileOf(URI node) {
    Path home =
        ConnectionOptions.variable("XDG_CONFIG_HOME")
            .map(Path::of)
            .orElseGet(
                () ->
                    Path.of(
                        ConnectionOptions.variable("HOME").orElse(System.getProperty("user.home")),
                        ".config"));
    return home.resolve(
        "forkline", "logins", URLEncoder.encode(node.toString().replaceFirst("/+$", ""), UTF_8));
  }
}
