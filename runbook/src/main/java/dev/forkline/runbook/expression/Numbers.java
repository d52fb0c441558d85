package dev.forkline.runbook.expression;

import com.google.common.primitives.UnsignedLong;
import dev.forkline.runbook.json.JsonText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Numbers of every kind as one kind: fractions follow IEEE 754, and integers lose no digit. */
final class Numbers {
  /** Java's own parser also takes {@code 30d}, {@code 5f} and hexadecimal. */
  private static final Pattern FRACTION =
      Pattern.compile(
          "[+-]?(?:(?<digits>(?:\\d++\\.?\\d*+|\\.\\d++)(?:e[+-]?\\d++)?)|(?<inf>inf|infinity)|nan)",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d++");

  /** Past 64 bits an integer can be compared and handed on, but not calculated with. */
  record Huge(BigInteger value) {}

  private Numbers() {}

  static boolean isNumber(Object value) {
    return value instanceof Number || value instanceof Huge;
  }

  static boolean isNaN(Object value) {
    return value instanceof Double fraction && fraction.isNaN();
  }

  private static boolean isInfinite(Object value) {
    return value instanceof Double fraction && fraction.isInfinite();
  }

  /** The order of two numbers, neither of which is NaN. The two zeros are equal. */
  static int compare(Object a, Object b) {
    if (a instanceof Long x && b instanceof Long y) {
      return Long.compare(x, y);
    }
    if (fitsFraction(a) && fitsFraction(b)) {
      return Double.compare(((Number) a).doubleValue() + 0.0, ((Number) b).doubleValue() + 0.0);
    }
    if (isInfinite(a) || isInfinite(b)) {
      return Double.compare(isInfinite(a) ? (Double) a : 0, isInfinite(b) ? (Double) b : 0);
    }
    return exact(a).compareTo(exact(b));
  }

  private static boolean fitsFraction(Object number) {
    return number instanceof Double || (number instanceof Long x && x == x.intValue());
  }

  /** An object that equals another number's just when the two numbers are equal. */
  static Object identity(Object number) {
    if (isNaN(number)) {
      return new Object();
    }
    return isInfinite(number) ? number : exact(number).stripTrailingZeros();
  }

  /** A short text that equal numbers share, and no others. Not for NaN. */
  static String spelling(Object number) {
    double fraction =
        number instanceof Number plain ? plain.doubleValue() : exact(number).doubleValue();
    return compare(number, fraction) == 0 ? Double.toString(fraction + 0.0) : text(number);
  }

  static BigDecimal exact(Object finite) {
    return switch (finite) {
      case Long integer -> BigDecimal.valueOf(integer);
      case UnsignedLong integer -> new BigDecimal(integer.bigIntegerValue());
      case Huge(var integer) -> new BigDecimal(integer);
      default -> new BigDecimal((Double) finite);
    };
  }

  /**
   * A tool that writes 2.0 as 2 must get the same result, so it is a fraction, unless no fraction
   * has that integer's value.
   */
  static Object round(String function, Object number, RoundingMode mode) {
    double fraction = toFraction(function, number);
    if (!(number instanceof Double)) {
      return compare(number, fraction) == 0 ? (Object) fraction : number;
    }
    return Double.isFinite(fraction)
        ? Math.copySign(exact(number).setScale(0, mode).doubleValue(), fraction)
        : fraction;
  }

  static double toFraction(String function, Object number) {
    return switch (number) {
      case Number plain -> plain.doubleValue();
      case Huge(var integer) -> finite(integer.doubleValue());
      default -> throw Functions.misfit(function);
    };
  }

  private static double finite(double fraction) {
    if (Double.isInfinite(fraction)) {
      throw new ExpressionException("the number is too large for a 64-bit fraction");
    }
    return fraction;
  }

  static double parseFraction(String text) {
    Matcher form = FRACTION.matcher(text.strip());
    if (!form.matches()) {
      throw new ExpressionException("\"" + text + "\" is not a number");
    }
    if (form.group("digits") != null) {
      return finite(Double.parseDouble(form.group()));
    }
    if (form.group("inf") == null) {
      return Double.NaN;
    }
    return form.group().startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
  }

  static long parseInteger(String text) {
    if (!INTEGER.matcher(text.strip()).matches()) {
      throw new ExpressionException(
          "\"" + text + "\" is not an integer; for a fraction, use int(double(...))");
    }
    try {
      return Long.parseLong(text.strip());
    } catch (NumberFormatException e) {
      throw new ExpressionException(text + " is out of range for a 64-bit integer");
    }
  }

  /** Drops any fraction. */
  static long toInteger(Object number) {
    if (!isNaN(number) && !isInfinite(number)) {
      BigInteger whole = exact(number).toBigInteger();
      if (whole.bitLength() < Long.SIZE) {
        return whole.longValue();
      }
    }
    throw new ExpressionException(text(number) + " is out of range for a 64-bit integer");
  }

  static String text(Object number) {
    return switch (number) {
      case Double fraction -> JsonText.fraction(fraction);
      case Huge(var integer) -> integer.toString();
      default -> number.toString();
    };
  }
}
