package dev.forkline.runbook.expression;

import dev.cel.common.internal.DateTimeHelpers;
import dev.cel.runtime.RuntimeHelpers;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Pattern;

/** Times and durations, in the forms that tools and people write beside CEL's own. */
final class Times {
  /** ISO 8601 allows {@code +0100} and {@code +01}, where RFC 3339 has only {@code +01:00}. */
  private static final Pattern SHORT_OFFSET =
      Pattern.compile("(:\\d\\d(?:\\.\\d{1,9})?[+-]\\d\\d)(\\d\\d)?$");

  private static final Pattern DAYS = Pattern.compile("(?<![\\d.])(\\d++(?:\\.\\d*+)?|\\.\\d++)d");
  private static final BigDecimal HOURS_IN_A_DAY = BigDecimal.valueOf(24);
  private static final BigInteger NANOS_IN_A_SECOND = BigInteger.valueOf(1_000_000_000);

  private Times() {}

  static Instant timestamp(Object value) {
    try {
      return switch (value) {
        case Instant instant -> instant;
        case Long seconds -> DateTimeHelpers.add(Instant.EPOCH, Duration.ofSeconds(seconds));
        case String text -> DateTimeHelpers.parse(withFullOffset(text));
        default -> throw Functions.misfit("timestamp");
      };
    } catch (DateTimeException | ArithmeticException e) {
      throw new ExpressionException(
          "\""
              + value
              + "\" is not a time, such as 2027-01-15T08:00:00Z or 2027-01-15T09:00:00+0100");
    }
  }

  private static String withFullOffset(String text) {
    return SHORT_OFFSET.matcher(text).replaceFirst(end -> end.group(2) == null ? "$1:00" : "$1:$2");
  }

  static Duration duration(Object value) {
    try {
      return switch (value) {
        case Duration duration -> duration;
        case String text -> RuntimeHelpers.createJavaDurationFromString(inHours(text));
        default -> throw Functions.misfit("duration");
      };
    } catch (IllegalArgumentException e) {
      throw new ExpressionException(
          "\"" + value + "\" is not a duration, such as 90s, 1h30m or 7d");
    }
  }

  private static String inHours(String text) {
    return DAYS.matcher(text)
        .replaceAll(
            days -> new BigDecimal(days.group(1)).multiply(HOURS_IN_A_DAY).toPlainString() + "h");
  }

  /** The last multiple of {@code step} since 1970 that is not after the time. */
  static Instant floor(Object time, Object step) {
    if (!(time instanceof Instant instant && step instanceof Duration length)) {
      throw Functions.misfit("floor");
    }
    if (!length.isPositive()) {
      throw new ExpressionException("'floor' needs a duration that is longer than zero");
    }
    BigInteger[] excess =
        nanos(instant.getEpochSecond(), instant.getNano())
            .mod(nanos(length.toSeconds(), length.toNanosPart()))
            .divideAndRemainder(NANOS_IN_A_SECOND);
    return DateTimeHelpers.subtract(
        instant, Duration.ofSeconds(excess[0].longValue(), excess[1].longValue()));
  }

  private static BigInteger nanos(long seconds, int nanos) {
    return BigInteger.valueOf(seconds).multiply(NANOS_IN_A_SECOND).add(BigInteger.valueOf(nanos));
  }
}
