package dev.forkline.runbook.expression;

import dev.cel.runtime.CelFunctionBinding;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;

/**
 * A number for which a division of integers dropped a remainder, with what it would be otherwise.
 *
 * <p>{@code errors / total > 0.05} is false until all is errors. To find that, an expression that
 * divides and compares is run a second time with these, so no real result ever passes through one.
 *
 * @param value a {@link Long} or a {@link Double}, as the real run has it
 */
record Quotient(Number value, double exact) {
  /** A comparison with a fraction has an answer that the exact value would not give. */
  static final class Misread extends RuntimeException {
    private static final long serialVersionUID = 1;

    static final String WHY =
        "it compares a fraction with a quotient of integers, whose remainder is dropped. For the"
            + " exact quotient, write double(a) / b; to drop the remainder, write int(a / b)";

    Misread() {
      super(WHY, null, false, false);
    }
  }

  static Object divide(Object a, Object b) {
    return combine(a, b, Math::divideExact, (x, y) -> x / y, true);
  }

  /** The overloads by which the library's operator takes one. */
  static List<CelFunctionBinding> overloadsOf(String operator) {
    return switch (operator) {
      case "_+_" -> overloads(operator, Math::addExact, (x, y) -> x + y);
      case "_-_" -> overloads(operator, Math::subtractExact, (x, y) -> x - y);
      case "_*_" -> overloads(operator, Math::multiplyExact, (x, y) -> x * y);
      default -> List.of();
    };
  }

  private static List<CelFunctionBinding> overloads(
      String operator, LongBinaryOperator whole, DoubleBinaryOperator fraction) {
    return List.of(
        binding(operator, Quotient.class, Quotient.class, whole, fraction),
        binding(operator, Quotient.class, Number.class, whole, fraction),
        binding(operator, Number.class, Quotient.class, whole, fraction));
  }

  @SuppressWarnings("Immutable") // The operators are pure functions, which their types cannot say.
  private static <A, B> CelFunctionBinding binding(
      String operator,
      Class<A> a,
      Class<B> b,
      LongBinaryOperator whole,
      DoubleBinaryOperator fraction) {
    String id = operator + a.getSimpleName() + b.getSimpleName();
    return CelFunctionBinding.from(id, a, b, (x, y) -> combine(x, y, whole, fraction, false));
  }

  private static Object combine(
      Object a,
      Object b,
      LongBinaryOperator whole,
      DoubleBinaryOperator fraction,
      boolean divides) {
    Object x = settled(a);
    Object y = settled(b);
    double exact = fraction.applyAsDouble(exactOf(a), exactOf(b));
    boolean derived = a instanceof Quotient || b instanceof Quotient;
    if (x instanceof Long m && y instanceof Long n) {
      long value = whole.applyAsLong(m, n);
      return derived || (divides && m % n != 0) ? new Quotient(value, exact) : (Object) value;
    }
    return derived ? new Quotient(fraction.applyAsDouble(exactOf(x), exactOf(y)), exact) : exact;
  }

  static Object negate(Object number) {
    return combine(-1L, number, Math::multiplyExact, (x, y) -> x * y, false);
  }

  static Object abs(Object number) {
    double value = Math.abs(exactOf(settled(number)));
    Object real = settled(number) instanceof Long whole ? (Object) Math.abs(whole) : (Object) value;
    return withExact(number, (Number) real, Math.abs(exactOf(number)));
  }

  static Object toFraction(Object value) {
    double real = Conversions.toFraction(settled(value));
    return withExact(value, real, value instanceof Quotient quotient ? quotient.exact : real);
  }

  static Object round(String function, Object number, RoundingMode mode) {
    Object real = Numbers.round(function, settled(number), mode);
    return number instanceof Quotient quotient && real instanceof Double rounded
        ? new Quotient(rounded, (Double) Numbers.round(function, quotient.exact, mode))
        : real;
  }

  /** The order of two that the real run takes for equal, so that the truly greatest is picked. */
  static int breakTie(Object a, Object b) {
    return a instanceof Quotient || b instanceof Quotient
        ? Double.compare(exactOf(a), exactOf(b))
        : 0;
  }

  private static Object withExact(Object operand, Number real, double exact) {
    return operand instanceof Quotient ? new Quotient(real, exact) : real;
  }

  /** For two numbers, of which one at least is a quotient. */
  static boolean ordered(String operator, Object a, Object b, IntPredicate wanted) {
    boolean answer = Comparisons.ordered(operator, settled(a), settled(b), wanted);
    if ((settled(a) instanceof Double || settled(b) instanceof Double)
        && answer != Comparisons.ordered(operator, exactOf(a), exactOf(b), wanted)) {
      throw new Misread();
    }
    return answer;
  }

  /** The value as the real run has it. */
  static Object settled(Object value) {
    return switch (value) {
      case Quotient quotient -> quotient.value;
      case Optional<?> maybe -> maybe.map(Quotient::settled);
      case Collection<?> items -> items.stream().map(Quotient::settled).toList();
      default -> value;
    };
  }

  private static double exactOf(Object number) {
    return number instanceof Quotient quotient ? quotient.exact : Numbers.toFraction("/", number);
  }
}
