package dev.forkline.runbook.tool;

import java.net.URI;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The scheme, host and port of a URL. Two URLs have the same origin if these are equal.
 *
 * @param host in lower case, and without brackets
 */
public record Destination(boolean tls, String host, int port) {
  static final int MAX_PORT = 65_535;

  /** {@link URI} finds no host where it has an underscore, as Docker Compose's names do. */
  private static final Pattern UNDERSCORED =
      Pattern.compile("((?=.*_)[\\w-]++(?:\\.[\\w-]++)*+\\.?)(?::([0-9]{1,5}))?");

  /** Null unless it is an HTTP address with a valid host and port. */
  public static @Nullable Destination find(URI url) {
    boolean tls = "https".equalsIgnoreCase(url.getScheme());
    String host = url.getHost();
    int port = url.getPort();
    if (host == null && url.getRawAuthority() != null) {
      var parts = UNDERSCORED.matcher(url.getRawAuthority());
      if (parts.matches()) {
        host = parts.group(1);
        port = parts.group(2) == null ? -1 : Integer.parseInt(parts.group(2));
      }
    }
    if (host == null
        || port == 0
        || port > MAX_PORT
        || !(tls || "http".equalsIgnoreCase(url.getScheme()))) {
      return null;
    }
    String bare = host.startsWith("[") ? host.substring(1, host.length() - 1) : host;
    return new Destination(tls, bare.toLowerCase(Locale.ROOT), port > 0 ? port : tls ? 443 : 80);
  }

  /** For a URL that is known to have one. */
  public static Destination of(URI url) {
    Destination found = find(url);
    if (found == null) {
      throw new IllegalArgumentException("not an http:// or https:// address");
    }
    return found;
  }

  /** The host as a URL spells it. */
  public String authorityHost() {
    return host.contains(":") ? "[" + host + "]" : host;
  }

  @Override
  public String toString() {
    return (tls ? "https://" : "http://") + authorityHost() + ":" + port;
  }
}
