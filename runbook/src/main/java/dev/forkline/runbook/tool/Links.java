package dev.forkline.runbook.tool;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.Destination;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.Charset;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Follows the addresses that a reply gives, but never out of the tool's origin. */
public final class Links {
  /** Servers leave these unescaped, as in a PromQL query. */
  private static final Pattern UNESCAPED = Pattern.compile("[ \"<>\\\\^`{|}\\P{ASCII}]");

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
      URI base = new URI(home + request.target());
      // URI follows an older RFC, by which a bare query would lose the path's last segment.
      url =
          new URI(
              base.resolve(new URI(escaped.startsWith("?") ? base.getRawPath() + escaped : escaped))
                  .toString());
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
}
