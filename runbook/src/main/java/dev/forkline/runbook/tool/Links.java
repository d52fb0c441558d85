package dev.forkline.runbook.tool;

import dev.forkline.runbook.Destination;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Follows the addresses that a reply gives, but never out of the tool's origin. */
public final class Links {
  private static final Pattern LINK = Pattern.compile("<([^>]*+)>((?:\"[^\"]*+\"|[^<\"])*+)");
  private static final Pattern RELATION =
      Pattern.compile("(?i);\\s*+rel\\s*+=\\s*+(\"[^\"]*+\"|[^\\s;,]++)");

  /** Servers leave these unescaped, as in a PromQL query. */
  private static final Pattern UNESCAPED = Pattern.compile("[ \"<>\\\\^`{|}]");

  private Links() {}

  /** The address that a {@code Link} header marks as next, or null. */
  public static @Nullable String next(@Nullable String header) {
    var link = LINK.matcher(header == null ? "" : header);
    while (link.find()) {
      var relation = RELATION.matcher(link.group(2));
      if (relation.find()
          && List.of(relation.group(1).toLowerCase(Locale.ROOT).split("[\\s\"]"))
              .contains("next")) {
        return link.group(1);
      }
    }
    return null;
  }

  /**
   * The request's method, headers and body, for an address that may be relative to its own.
   *
   * @throws IllegalArgumentException if it is no URL, or has another origin than {@code home}
   */
  public static Request follow(Request request, String address, Destination home) {
    String escaped =
        UNESCAPED
            .matcher(address.strip())
            .replaceAll(each -> "%%%02X".formatted((int) each.group().charAt(0)));
    URI url;
    try {
      URI base = new URI(home + request.target());
      // URI follows an older RFC, by which a bare query would lose the path's last segment.
      url =
          new URI(
              base.resolve(new URI(escaped.startsWith("?") ? base.getRawPath() + escaped : escaped))
                  .toASCIIString());
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("it is not a URL", e);
    }
    Destination there = Destination.find(url);
    if (!home.equals(there)) {
      throw new IllegalArgumentException(
          "it leads out of " + home + (there == null ? "" : ", to " + there));
    }
    return new Request(request.method(), Request.targetOf(url), request.headers(), request.body());
  }
}
