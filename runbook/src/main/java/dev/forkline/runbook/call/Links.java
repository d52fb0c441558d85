package dev.forkline.runbook.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.tool.Destination;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Pattern;

/** Follows the addresses that a reply gives, but never out of the tool's origin. */
public final class Links {
  /** Servers leave these unescaped, as in a PromQL query. */
  private static final Pattern UNESCAPED = Pattern.compile("[ \"<>\\\\^`{|}\\P{ASCII}]");

  /** From RFC 3986, appendix B. It leaves out the fragment. */
  private static final Pattern REFERENCE =
      Pattern.compile(
          "(?<scheme>[^:/?#]++:)?(?<authority>//[^/?#]*+)?(?<path>[^?#]*+)(?<query>\\?[^#]*+)?");

  private Links() {}

  /** A header's characters are its bytes, and the server must get the same ones back. */
  public static String inHeader(String address) {
    return escaped(address, ISO_8859_1);
  }

  private static String escaped(String address, Charset charset) {
    return UNESCAPED
        .matcher(address.strip())
        .replaceAll(
            each ->
                HexFormat.of()
                    .withPrefix("%")
                    .withUpperCase()
                    .formatHex(each.group().getBytes(charset)));
  }

  /**
   * The request's method, headers and body, for an address that may be relative to its own.
   *
   * @throws IllegalArgumentException if it is no URL, or has another origin than {@code home}
   */
  public static ToolRequest follow(ToolRequest request, String address, Destination home) {
    String escaped = escaped(address, UTF_8);
    URI url;
    try {
      url = new URI(resolved(escaped, home, request.target()));
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("it is not a URL", e);
    }
    Destination there = Destination.find(url);
    if (!home.equals(there)) {
      throw new IllegalArgumentException(
          "it leads out of " + home + (there == null ? "" : ", to " + there));
    }
    return new ToolRequest(
        request.method(), ToolRequest.targetOf(url), request.headers(), request.body());
  }

  /** By RFC 3986, section 5.2. {@link URI#resolve} follows an older one, and asks elsewhere. */
  private static String resolved(String address, Destination home, String target) {
    var parts = REFERENCE.matcher(address).results().findFirst().orElseThrow();
    String ownScheme = home.tls() ? "https:" : "http:";
    String scheme = Objects.toString(parts.group("scheme"), ownScheme);
    String path = parts.group("path");
    String query = Objects.toString(parts.group("query"), "");
    String ownPath = target.replaceFirst("\\?.*", "");
    if (parts.group("authority") != null) {
      return scheme + parts.group("authority") + withoutDotSegments(path) + query;
    } else if (!scheme.equalsIgnoreCase(ownScheme)) {
      return address;
    } else if (path.isEmpty()) {
      return home + (query.isEmpty() ? target : ownPath + query);
    }
    String directory =
        path.startsWith("/") ? "" : ownPath.substring(0, ownPath.lastIndexOf('/') + 1);
    return home + withoutDotSegments(directory + path) + query;
  }

  /** For a path that is empty, or begins with a slash. */
  private static String withoutDotSegments(String path) {
    var kept = new ArrayDeque<String>();
    String[] segments = path.split("/", -1);
    for (int at = 1; at < segments.length; at++) {
      if (segments[at].equals("..")) {
        kept.pollLast();
      }
      if (!segments[at].equals("..") && !segments[at].equals(".")) {
        kept.add(segments[at]);
      } else if (at == segments.length - 1) {
        kept.add("");
      }
    }
    return "/" + String.join("/", kept);
  }
}
