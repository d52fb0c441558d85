package dev.forkline.worker.secret;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.expression.WorkRation;
import java.net.URLDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds a secret of which any characters are escaped: for a URL, for JSON or for HTML. */
final class Escapes {
  /** No escape is longer. */
  static final int MAX_CHARS_FOR_ONE = 64;

  /**
   * A text that is escaped again has its backslashes doubled, its percent signs as %25, and its
   * ampersands escaped for HTML or JSON.
   */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?:&|\\\\{1,8}+u0026)(?:amp;){0,3}"
              + "(?:#0{0,16}(?<decimal>\\d{1,6});?|#[xX]0{0,16}(?<hex>\\p{XDigit}{1,5});?|(?<name>\\p{Alpha}\\p{Alnum}{1,31});)"
              + "|\\\\{1,8}+(?:u(?<unit>\\p{XDigit}{4})|x(?<byte>\\p{XDigit}{2})|(?<letter>[/\"'nrt]))"
              + "|%(?:25){0,3}(?<ascii>[0-7]\\p{XDigit})"
              + "|(?<utf8>%[c-fC-F]\\p{XDigit}(?:%[89abAB]\\p{XDigit}){1,3})");

  /** These also begin longer escapes. */
  private static final Map<Character, List<String>> OF_SIGNS =
      Map.of('&', List.of("&amp;", "&amp;amp;", "\\u0026"), '%', List.of("%25", "%2525"));

  private static final Map<String, String> LETTERS = Map.of("n", "\n", "r", "\r", "t", "\t");

  /** How far one reading has got, in the text and in the secret. */
  private record Reading(int at, int matched) {}

  private final String text;
  private final String secret;
  private final Matcher escape;
  private final Deque<Reading> untried = new ArrayDeque<>();
  private final Set<Reading> found = new HashSet<>();

  private Escapes(String text, String secret) {
    this.text = text;
    this.secret = secret;
    escape = ESCAPE.matcher(text);
  }

  static String replace(String text, String secret, String mask) {
    String plain = text.replace(secret, mask);
    boolean mayBeEscaped =
        plain.length() >= secret.length()
            && (secret.contains("+") || "%\\&+".chars().anyMatch(sign -> plain.indexOf(sign) >= 0));
    return mayBeEscaped ? new Escapes(plain, secret).replace(mask) : plain;
  }

  /** Whether this JSON text, or a string in it, may hold an escaped ASCII letter or digit. */
  static boolean mayHideLetters(String json) {
    for (int at = json.indexOf('%'); at >= 0; at = json.indexOf('%', at + 1)) {
      if (at + 1 < json.length() && Character.isDigit(json.charAt(at + 1))) {
        return true;
      }
    }
    return json.contains("\\u00")
        || json.contains("\\x")
        || json.contains("&#")
        || json.contains(";#");
  }

  private String replace(String mask) {
    WorkRation.spendHere((long) text.length() * secret.length() / 16);
    var masked = new StringBuilder();
    int copied = 0;
    for (int start = 0; start < text.length(); start++) {
      int end = endOfSecret(start);
      if (end > start) {
        masked.append(text, copied, start).append(mask);
        copied = end;
        start = end - 1;
      }
    }
    return copied == 0 ? text : masked.append(text, copied, text.length()).toString();
  }

  /** -1 unless the secret starts here. What looks like an escape may be the secret's own text. */
  private int endOfSecret(int start) {
    int end = endOfPlainRun(start, 0);
    while (!untried.isEmpty()) {
      Reading next = untried.pop();
      end = Math.max(end, endOfPlainRun(next.at(), next.matched()));
    }
    found.clear();
    return end;
  }

  /** -1 unless the rest of the secret stands here as it is. Notes each escape that fits too. */
  private int endOfPlainRun(int from, int matchedBefore) {
    int at = from;
    for (int matched = matchedBefore; matched < secret.length(); matched++) {
      if (at == text.length()) {
        return -1;
      }
      char written = text.charAt(at);
      char wanted = secret.charAt(matched);
      if (written == '%' || written == '\\' || written == '&') {
        noteEscapes(at, matched);
      }
      // A form has a plus for a space, and whoever decodes too often does the reverse.
      if (written != wanted
          && !(written == '+' && wanted == ' ')
          && !(written == ' ' && wanted == '+')) {
        return -1;
      }
      at++;
      while (wanted == '\\' && text.startsWith("\\", at) && !secret.startsWith("\\", matched + 1)) {
        at++;
      }
    }
    return at;
  }

  private void noteEscapes(int at, int matched) {
    if (!escape.region(at, text.length()).lookingAt()) {
      return;
    }
    String meant = unescaped(secret.codePointAt(matched));
    if (!meant.isEmpty() && secret.startsWith(meant, matched)) {
      note(new Reading(escape.end(), matched + meant.length()));
    }
    for (String spelling : OF_SIGNS.getOrDefault(secret.charAt(matched), List.of())) {
      if (text.startsWith(spelling, at)) {
        note(new Reading(at + spelling.length(), matched + 1));
      }
    }
  }

  private void note(Reading reading) {
    if (found.add(reading)) {
      untried.push(reading);
    }
  }

  /**
   * HTML has two thousand names, but none for an ASCII letter or digit. Any may be the wanted one.
   */
  private String unescaped(int wanted) {
    if (escape.group("name") != null) {
      return wanted < 128 && Character.isLetterOrDigit(wanted) ? "" : Character.toString(wanted);
    } else if (escape.group("utf8") != null) {
      return URLDecoder.decode(escape.group(), UTF_8);
    } else if (escape.group("decimal") != null) {
      return Character.toString(Integer.parseInt(escape.group("decimal")));
    }
    String letter = escape.group("letter");
    return letter != null
        ? LETTERS.getOrDefault(letter, letter)
        : Character.toString(Integer.parseInt(firstOf("unit", "byte", "ascii", "hex"), 16));
  }

  private @Nullable String firstOf(String... groups) {
    for (String group : groups) {
      if (escape.group(group) != null) {
        return escape.group(group);
      }
    }
    return null;
  }
}
