package dev.forkline.api;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ProblemException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the files that ship in the jar: the web console and the API's description. */
final class Assets {
  private static final Pattern FILE = Pattern.compile("[A-Za-z0-9_-]+\\.([a-z]+)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml",
          "png", "image/png",
          "yaml", "application/yaml");

  private static final Map<String, ApiAnswer> READ = new ConcurrentHashMap<>();

  private Assets() {}

  /** One file, directly in the directory. All who ask share one copy, as they need no token. */
  static CompletableFuture<ApiAnswer> serve(String directory, String file) {
    return CompletableFuture.completedFuture(
        READ.computeIfAbsent(directory + file, _ -> read(directory, file)));
  }

  private static ApiAnswer read(String directory, String file) {
    Matcher name = FILE.matcher(file);
    String type = name.matches() ? TYPES.get(name.group(1)) : null;
    try (InputStream in =
        type == null ? null : Assets.class.getResourceAsStream(directory + file)) {
      if (type == null || in == null) {
        throw ProblemException.missing("such file");
      }
      return new ApiAnswer.Content(type, in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
