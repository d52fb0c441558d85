package dev.forkline.worker.secret;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.expression.WorkRation;
import java.net.URLDecoder;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds a secret of which any characters are escaped: for a URL, for JSON or for HTML. */
final class Escapes {
  /** A text that is escaped again has its backslashes doubled, and its percent signs as %25. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\{1,8}+(?:u(?<unit>\\p{XDigit}{4})|x(?<byte>\\p{XDigit}{2})|(?<letter>[/\"'nrt]))"
              + "|%(?:25){0,3}(?<ascii>[0-7]\\p{XDigit})"
              + "|(?<utf8>%[c-fC-F]\\p{XDigit}(?:%[89abAB]\\p{XDigit}){1,3})"
              + "|&(?:#(?<decimal>\\d{1,5})|#[xX](?<hex>\\p{XDigit}{1,4})|(?<name>amp|lt|gt|quot|apos));");

  private static final Map<String, String> NAMED =
      Map.of(
          "amp", "&", "lt", "<", "gt", ">", "quot", "\"", "apos", "'", "n", "\n", "r", "\r", "t",
          "\t");

  private final String text;
  private final String secret;
  private final Matcher escape;

  private Escapes(String text, String secret) {
    this.text = text;
    this.secret = secret;
    escape = ESCAPE.matcher(text);
  }

  static String replace(String text, String secret, String mask) {
    String plain = text.replace(secret, mask);
    boolean mayBeEscaped =
        plain.length() >= secret.length()
            && "%\\&+".chars().anyMatch(sign -> plain.indexOf(sign) >= 0);
    return mayBeEscaped ? new Escapes(plain, secret).replace(mask) : plain;
  }

  /** Whether this JSON text, or a string in it, may hold an escaped ASCII letter or digit. */
  static boolean mayHideLetters(String json) {
    for (int at = json.indexOf('%'); at >= 0; at = json.indexOf('%', at + 1)) {
      if (at + 1 < json.length() && Character.isDigit(json.charAt(at + 1))) {
        return true;
      }
    }
    return json.contains("\\u00") || json.contains("\\x") || json.contains("&#");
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

  /** -1 unless the secret starts here. */
  private int endOfSecret(int start) {
    int at = start;
    for (int matched = 0; matched < secret.length(); ) {
      if (at == text.length()) {
        return -1;
      }
      char written = text.charAt(at);
      char wanted = secret.charAt(matched);
      String meant = written == '%' || written == '\\' || written == '&' ? unescaped(at) : null;
      if (meant != null && secret.startsWith(meant, matched)) {
        at = escape.end();
        matched += meant.length();
      } else if (written == wanted || (written == '+' && wanted == ' ')) {
        at++;
        matched++;
        while (wanted == '\\' && text.startsWith("\\", at) && !secret.startsWith("\\", matched)) {
          at++;
        }
      } else {
        return -1;
      }
    }
    return at;
  }

  private @Nullable String unescaped(int at) {
    if (!escape.region(at, text.length()).lookingAt()) {
      return null;
    }
    if (escape.group("utf8") != null) {
      return URLDecoder.decode(escape.group(), UTF_8);
    }
    if (escape.group("decimal") != null) {
      return Character.toString(Integer.parseInt(escape.group("decimal")));
    }
    String word = firstOf("letter", "name");
    return word != null
        ? NAMED.getOrDefault(word, word)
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
