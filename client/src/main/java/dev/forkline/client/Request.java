package dev.forkline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request for any route. Each part of the path and each query value is escaped.
 *
 * @param repeatable whether sending it twice does no more than sending it once
 * @param held how long the server may hold it on purpose
 */
public record Request(
    String method, String target, @Nullable JsonNode body, boolean repeatable, Duration held) {

  private static final Pattern WORKFLOW =
      Pattern.compile("/v1/namespaces/([^/?]+)/workflows(/[^/?]+)");

  /** A GET of {@code /v1/} and these parts. */
  public static Request to(String... path) {
    var root = new Request("GET", "/v1", null, true, Duration.ZERO);
    return root.under(path);
  }

  /** The same, further down the path. */
  public Request under(String... path) {
    var longer = new StringBuilder(target);
    for (String part : path) {
      if (part.matches("\\.{0,2}")) { // A server would fold these away, and serve another route.
        throw new IllegalArgumentException("\"" + part + "\" is not a name.");
      }
      longer.append('/').append(escape(part));
    }
    return new Request(method, longer.toString(), body, repeatable, held);
  }

  /** Adds a query parameter, unless its value is null. */
  public Request with(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String query = (target.contains("?") ? "&" : "?") + name + "=" + escape(value.toString());
    return new Request(method, target + query, body, repeatable, held);
  }

  public Request put(JsonNode document) {
    return new Request("PUT", target, document, true, held);
  }

  /** A POST, which is not repeated once it may have arrived, unless it is {@link #safeToRepeat}. */
  public Request post(JsonNode document) {
    return new Request("POST", target, document, false, held);
  }

  public Request delete() {
    return new Request("DELETE", target, null, true, held);
  }

  public Request safeToRepeat() {
    return new Request(method, target, body, true, held);
  }

  public Request heldFor(Duration time) {
    return new Request(method, target, body, repeatable, time);
  }

  /** The namespace, a slash and the id, if it is about one workflow. */
  @Nullable String workflow() {
    Matcher path = WORKFLOW.matcher(target);
    return path.lookingAt() ? URLDecoder.decode(path.group(1) + path.group(2), UTF_8) : null;
  }

  private static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
