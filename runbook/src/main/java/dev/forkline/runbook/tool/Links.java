package dev.forkline.runbook.tool;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.Destination;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.Charset;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Follows the addresses that a reply gives, but never out of the tool's origin. */
public final class Links {
  private static final Pattern TARGET = Pattern.compile("[\\s,]*+<([^>]*+)>");

  /** Some servers quote with apostrophes. */
  private static final Pattern PARAMETER =
      Pattern.compile(
          "\\s*+;\\s*+([^\\s;,=]*+)(?:\\s*+=\\s*+(\"(?:[^\"\\\\]|\\\\.)*+\"|'[^';,]*+'(?=[\\s;,]|$)|[^;,\"<]*+))?");

  /** Servers leave these unescaped, as in a PromQL query. */
  private static final Pattern UNESCAPED = Pattern.compile("[ \"<>\\\\^`{|}\\P{ASCII}]");

  private Links() {}

  /**
   * The address that a {@code Link} header marks as next, or null.
   *
   * @throws IllegalArgumentException if a part that cannot be read may name one
   */
  public static @Nullable String next(@Nullable String header) {
    String text = header == null ? "" : header;
    Matcher link = TARGET.matcher(text);
    Matcher parameter = PARAMETER.matcher(text);
    int at = 0;
    while (link.region(at, text.length()).lookingAt()) {
      boolean next = false;
      boolean empty = false;
      for (at = link.end(); parameter.region(at, text.length()).lookingAt(); at = parameter.end()) {
        next |= says(parameter, "rel", "next");
        // Sentry names a next page for ever, and marks the end so.
        empty |= says(parameter, "results", "false");
      }
      if (next && !empty) {
        return inHeader(link.group(1));
      }
    }
    if (text.substring(at).toLowerCase(Locale.ROOT).contains("next")) {
      throw new IllegalArgumentException(
          "its Link header cannot be read, and may name a next page");
    }
    return null;
  }

  private static boolean says(Matcher parameter, String name, String word) {
    String words = parameter.group(2);
    return parameter.group(1).equalsIgnoreCase(name)
        && words != null
        && List.of(words.toLowerCase(Locale.ROOT).split("[\\s\"']")).contains(word);
  }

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
