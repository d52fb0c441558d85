package dev.forkline.runbook;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads durations such as {@code 250ms}, {@code 1.5s} and {@code 1h30m}. */
public final class Durations {
  private static final Pattern PART = Pattern.compile("(\\d{1,18}(?:\\.\\d{1,9})?)(ms|s|m|h|d)");
  private static final Pattern FORM = Pattern.compile("(?:" + PART + "){1,5}");

  /** Each long poll and each command has one, and BigDecimal is slow to start. */
  private static final Pattern PLAIN = Pattern.compile("(\\d{1,9})(ms|s|m|h|d)");

  private Durations() {}

  /**
   * The duration in milliseconds, rounded up.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static long parseMillis(String text) {
    Matcher plain = PLAIN.matcher(text);
    long millis =
        plain.matches()
            ? Long.parseLong(plain.group(1)) * unitMillis(plain.group(2))
            : sumOfParts(text);
    if (millis > Limits.MAX_DURATION_MILLIS) {
      throw new IllegalArgumentException(Wording.quote(text) + " is too long. Use 3650d or less.");
    }
    return millis;
  }

  private static long sumOfParts(String text) {
    if (!FORM.matcher(text).matches()) {
      throw new IllegalArgumentException(
          Wording.quote(text)
              + " is not a duration. Write a number and one of ms, s, m, h, d, such as 30s.");
    }
    BigDecimal millis =
        PART.matcher(text)
            .results()
            .map(Durations::millis)
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    return millis
        .min(BigDecimal.valueOf(Long.MAX_VALUE))
        .setScale(0, RoundingMode.CEILING)
        .longValueExact();
  }

  private static BigDecimal millis(MatchResult part) {
    return new BigDecimal(part.group(1)).multiply(BigDecimal.valueOf(unitMillis(part.group(2))));
  }

  private static long unitMillis(String unit) {
    return switch (unit) {
      case "ms" -> 1;
      case "s" -> 1_000;
      case "m" -> 60_000;
      case "h" -> 3_600_000;
      default -> 86_400_000;
    };
  }
}
