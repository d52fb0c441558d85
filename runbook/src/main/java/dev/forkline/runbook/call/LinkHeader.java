package dev.forkline.runbook.call;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the next page in a {@code Link} header. A header ends a list only if each "next" in it is
 * known to mean something else: a part of an address, or of a quoted value such as a title.
 */
final class LinkHeader {
  private static final Pattern TARGET = Pattern.compile("[\\s,]*+<([^>]*+)>");

  /** Some servers quote with apostrophes. */
  private static final Pattern PARAMETER =
      Pattern.compile(
          "\\s*+;\\s*+(?<name>[^\\s;,=]*+)(?:\\s*+=\\s*+(?<value>(?<quoted>\"(?:[^\"\\\\]|\\\\.)*+\"|'[^';,]*+'(?=[\\s;,]|$))|[^;,\"<]*+))?");

  /** In an address or a quoted value, it shows that the closing sign was left out. */
  private static final Pattern SWALLOWED_RELATION = Pattern.compile("(?i)[;\\s]rel\\s*+[=:]");

  private LinkHeader() {}

  /**
   * The address that is marked as next, or null.
   *
   * @throws IllegalArgumentException if a part that cannot be read may name one
   */
  static @Nullable String next(@Nullable String header) {
    String text = header == null ? "" : header;
    Matcher link = TARGET.matcher(text);
    Matcher parameter = PARAMETER.matcher(text);
    boolean unexplained = false;
    int at = 0;
    while (link.region(at, text.length()).lookingAt() && isClosed(link.group(1))) {
      boolean next = false;
      boolean empty = false;
      for (at = link.end(); parameter.region(at, text.length()).lookingAt(); at = parameter.end()) {
        boolean saysNext = says(parameter, "rel", "next");
        next |= saysNext;
        // Sentry names a next page for ever, and marks the end so.
        empty |= says(parameter, "results", "false");
        unexplained |= !saysNext && mentionsNext(parameter.group()) && !isFreeText(parameter);
      }
      if (next && !empty) {
        return Links.inHeader(link.group(1));
      }
    }
    if (unexplained || mentionsNext(text.substring(at))) {
      throw new IllegalArgumentException(
          "its Link header cannot be read, and may name a next page");
    }
    return null;
  }

  private static boolean says(Matcher parameter, String name, String word) {
    String words = parameter.group("value");
    return parameter.group("name").equalsIgnoreCase(name)
        && words != null
        && List.of(words.toLowerCase(Locale.ROOT).split("[\\s,\"']")).contains(word);
  }

  private static boolean isFreeText(Matcher parameter) {
    String name = parameter.group("name").toLowerCase(Locale.ROOT);
    String quoted = parameter.group("quoted");
    return quoted != null && isClosed(quoted) && !name.contains("rel") && !mentionsNext(name);
  }

  private static boolean isClosed(String part) {
    return !SWALLOWED_RELATION.matcher(part).find();
  }

  private static boolean mentionsNext(String part) {
    return part.toLowerCase(Locale.ROOT).contains("next");
  }
}
