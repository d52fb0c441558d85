package dev.forkline.worker.call;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The headers by which a reply gives a cache away. */
final class CacheHeaders {
  private static final String CONTROL = "Cache-Control";
  private static final Pattern LIFETIME = Pattern.compile("(?i)(max-age|s-maxage)=\"?0*[1-9]");

  private static final List<String> STATUSES =
      List.of("Cache-Status", "X-Cache", "X-Cache-Status", "X-Proxy-Cache", "CF-Cache-Status");
  private static final Pattern HIT = Pattern.compile("(?i)hit|stale|updating|revalidated");

  private CacheHeaders() {}

  /** Whether a cache says that this reply is a copy. Varnish names two requests on one. */
  static boolean showAHit(Function<String, @Nullable String> headers) {
    return !requireNonNullElse(headers.apply("Age"), "0").equals("0")
        || requireNonNullElse(headers.apply("X-Varnish"), "").matches(".*\\d \\d.*")
        || STATUSES.stream().map(headers).anyMatch(it -> it != null && HIT.matcher(it).find());
  }

  /** Whether a cache has passed this reply on, or is invited to keep it whatever its method. */
  static boolean allowCaching(Function<String, @Nullable String> headers) {
    String control = headers.apply(CONTROL);
    return headers.apply("Age") != null
        || (control == null ? headers.apply("Expires") != null : LIFETIME.matcher(control).find());
  }
}
