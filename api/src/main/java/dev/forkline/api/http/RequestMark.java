package dev.forkline.api.http;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.coordinator.catalog.Token;
import dev.forkline.runbook.Json;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a client sends with every try of one change, so that a try which is served late does
 * nothing.
 *
 * @param command the id for the catalog's command, which no other token or request can have
 * @param again whether an earlier try got no answer
 */
record RequestMark(String command, boolean again) {
  static final String HEADER = "Forkline-Request";
  private static final Pattern FORM = Pattern.compile("([A-Za-z0-9_-]{16,64})(; ?again)?");
  private static final Pattern APPLY = Pattern.compile("/v1/namespaces/[^/]+/apply/?");
  private static final Pattern POOL = Pattern.compile("/v1/namespaces/[^/]+/pools/.+");

  static boolean saysAgain(HttpServerRequest request) {
    Matcher parts = FORM.matcher(requireNonNullElse(request.getHeader(HEADER), ""));
    return parts.matches() && parts.group(2) != null;
  }

  /**
   * Any other POST has none, nor a pool's PUT: the repeat of one could show a secret that was never
   * stored.
   */
  static boolean suits(HttpMethod method, String path) {
    return method.equals(HttpMethod.POST)
        ? APPLY.matcher(path).matches()
        : !method.equals(HttpMethod.GET)
            && !(method.equals(HttpMethod.PUT) && POOL.matcher(path).matches());
  }

  /** Null if it has none. */
  static @Nullable RequestMark of(HttpServerRequest request, Caller caller, byte[] body) {
    String header = request.getHeader(HEADER);
    if (header == null || !suits(request.method(), requireNonNullElse(request.path(), ""))) {
      return null;
    }
    Matcher parts = FORM.matcher(header);
    if (!parts.matches()) {
      throw ProblemException.invalid("The header Forkline-Request must match " + FORM + ".");
    }
    String whole =
        String.join(
            " ",
            caller.name(),
            parts.group(1),
            request.method().name(),
            request.uri(),
            Json.trusted(body).digest());
    return new RequestMark(Token.hash(whole).substring(0, 32), parts.group(2) != null);
  }
}
