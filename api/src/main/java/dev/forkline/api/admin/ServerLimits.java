package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.Change;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The limits that the cluster's admin has declared for servers that tools share. */
public final class ServerLimits {
  private static final int MAX_CALLS = 1_000_000;
  private static final int MAX_PORT = 65_535;
  private static final Pattern SERVER =
      Pattern.compile("(?:[a-z0-9_][a-z0-9._-]{0,252}|\\[[0-9a-f:.]{2,45}]):([1-9][0-9]{0,4})");

  private record View(List<Limit> servers) {}

  private record Limit(String server, int maxConcurrency, String by, Instant at) {}

  private ServerLimits() {}

  public static ApiAnswer list(ApiRequest apiRequest) {
    return ApiAnswer.ok(
        new View(
            apiRequest.catalog().serverLimits().stream()
                .map(
                    it ->
                        new Limit(
                            it.server(),
                            it.maxConcurrency(),
                            it.by(),
                            Instant.ofEpochMilli(it.at())))
                .toList()));
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    return set(
        apiRequest,
        apiRequest.body().only("max_concurrency").integer("max_concurrency", 1, MAX_CALLS));
  }

  public static ApiAnswer delete(ApiRequest apiRequest) {
    return set(apiRequest, 0);
  }

  private static ApiAnswer set(ApiRequest apiRequest, int limit) {
    String server = apiRequest.path("server").toLowerCase(Locale.ROOT);
    var parts = SERVER.matcher(server);
    if (!parts.matches() || Integer.parseInt(parts.group(1)) > MAX_PORT) {
      throw ProblemException.invalid(
          "Name the server by the host and port in its tools' URLs, such as prometheus:9090.");
    }
    apiRequest.change(new Change.LimitServer(server, limit));
    return list(apiRequest);
  }
}
