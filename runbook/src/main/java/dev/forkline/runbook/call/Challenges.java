package dev.forkline.runbook.call;

import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A firewall's question for a browser. The call has not reached its tool, whatever the status. */
final class Challenges {
  /** Those of AWS WAF, Cloudflare and Vercel. */
  private static final List<String> HEADERS =
      List.of("x-amzn-waf-action", "cf-mitigated", "x-vercel-mitigated");

  private static final Pattern MARK = Pattern.compile("(?i)\\b(challenge|captcha)\\b");

  private Challenges() {}

  /** The name of the header that marks a reply as one, or null. */
  static @Nullable String markIn(Function<String, @Nullable String> headers) {
    for (String name : HEADERS) {
      String value = headers.apply(name);
      if (value != null && MARK.matcher(value).find()) {
        return name;
      }
    }
    return null;
  }
}
