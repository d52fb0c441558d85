package dev.forkline.worker.call;

import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The headers by which a reply gives a cache away. */
final class CacheHeaders {
  private static final String CONTROL = "Cache-Control";
  private static final Pattern LIFETIME = Pattern.compile("(?i)(max-age|s-maxage)=\"?0*[1-9]");

  private CacheHeaders() {}

  /** Whether a cache has passed this reply on, or is invited to keep it whatever its method. */
  static boolean allowCaching(Function<String, @Nullable String> headers) {
    String control = headers.apply(CONTROL);
    return headers.apply("Age") != null
        || (control == null ? headers.apply("Expires") != null : LIFETIME.matcher(control).find());
  }
}
