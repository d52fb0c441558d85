package dev.forkline.runbook.expression;

import com.google.common.collect.Maps;
import dev.cel.runtime.CelFunctionBinding;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A number for which a division of integers dropped a remainder, with what it would be otherwise.
 *
 * <p>{@code errors / total * 100 > 5} is false until all is errors. To find that, an expression
 * that divides and compares is run a second time with these, so no real result ever passes through
 * one.
 *
 * @param value a {@link Long} or a {@link Double}, as the real run has it
 * @param counts whether it is a number of fixed units, which may be tested for being an integer
 */
record Quotient(Number value, Rational exact, boolean counts) {
  /** A comparison has an answer that the exact value would not give. */
  static final class Misread extends RuntimeException {
    private static final long serialVersionUID = 1;

    static final String WHY =
        "it compares a quotient of integers, and the remainder that is dropped changes the answer."
            + " For the exact quotient, write double(a) / b; to drop the remainder, write"
            + " int(a / b)";

    Misread() {
      super(WHY, null, false, false);
    }
  }

  @SuppressWarnings("ImmutableEnumChecker") // Pure functions, which their types cannot say.
  private enum Operation {
    ADD(Math::addExact, (x, y) -> x + y, Rational::plus),
    SUBTRACT(Math::subtractExact, (x, y) -> x - y, Rational::minus),
    MULTIPLY(Math::multiplyExact, (x, y) -> x * y, Rational::times),
    DIVIDE(Math::divideExact, (x, y) -> x / y, Rational::over),
    DIVIDE_BY_CONSTANT(Math::divideExact, (x, y) -> x / y, Rational::over);

    final LongBinaryOperator whole;
    final DoubleBinaryOperator fraction;
    final BinaryOperator<Rational> exact;

    Operation(
        LongBinaryOperator whole, DoubleBinaryOperator fraction, BinaryOperator<Rational> exact) {
      this.whole = whole;
      this.fraction = fraction;
      this.exact = exact;
    }

    Object apply(Object a, Object b) {
      Number value =
          settled(a) instanceof Long m && settled(b) instanceof Long n
              ? (Number) whole.applyAsLong(m, n)
              : (Number) fraction.applyAsDouble(fractionOf(settled(a)), fractionOf(settled(b)));
      Rational x = exactOf(a);
      Rational y = exactOf(b);
      boolean divides = this == DIVIDE || this == DIVIDE_BY_CONSTANT;
      boolean cut = a instanceof Quotient || b instanceof Quotient || value instanceof Long;
      if (!cut || x == null || y == null || (divides && y.signum() == 0)) {
        return value;
      }
      boolean counts = this != MULTIPLY && this != DIVIDE && isCount(a) && isCount(b);
      return of(value, exact.apply(x, y), counts);
    }
  }

  private static Object of(Number value, Rational exact, boolean counts) {
    Rational real = exactOf(value);
    return real != null && real.minus(exact).signum() == 0
        ? value
        : new Quotient(value, exact, counts);
  }

  static Object divide(Object a, Object b) {
    return Operation.DIVIDE.apply(a, b);
  }

  static Object divideByConstant(Object a, Object b) {
    return Operation.DIVIDE_BY_CONSTANT.apply(a, b);
  }

  /** Its own remainder is meant to go, but its operands may have lost theirs by mistake. */
  static Object divideWhole(Object a, Object b) {
    Object quotient = divide(a, b);
    return settled(quotient) instanceof Long ? toInteger(quotient) : quotient;
  }

  /** The overloads by which the library's operator takes one. */
  static List<CelFunctionBinding> overloadsOf(String operator) {
    return switch (operator) {
      case "_+_" -> overloads(operator, Operation.ADD);
      case "_-_" -> overloads(operator, Operation.SUBTRACT);
      case "_*_" -> overloads(operator, Operation.MULTIPLY);
      default -> List.of();
    };
  }

  private static List<CelFunctionBinding> overloads(String operator, Operation operation) {
    return List.of(
        binding(operator, Quotient.class, Quotient.class, operation),
        binding(operator, Quotient.class, Number.class, operation),
        binding(operator, Number.class, Quotient.class, operation));
  }

  private static <A, B> CelFunctionBinding binding(
      String operator, Class<A> a, Class<B> b, Operation operation) {
    String id = operator + a.getSimpleName() + b.getSimpleName();
    return CelFunctionBinding.from(id, a, b, operation::apply);
  }

  static Object negate(Object number) {
    return number instanceof Double fraction
        ? (Object) (-fraction)
        : Operation.SUBTRACT.apply(0L, number);
  }

  static Object abs(Object number) {
    Number real =
        settled(number) instanceof Long whole
            ? (Number) Math.absExact(whole)
            : (Number) Math.abs(fractionOf(settled(number)));
    return number instanceof Quotient(_, var exact, var counts)
        ? of(real, new Rational(exact.numerator().abs(), exact.denominator()), counts)
        : real;
  }

  static Object sign(Object number) {
    Number real =
        settled(number) instanceof Long whole
            ? (Number) (long) Long.signum(whole)
            : (Number) Math.signum(fractionOf(settled(number)));
    return number instanceof Quotient quotient
        ? of(real, Rational.of((long) quotient.exact.signum()), false)
        : real;
  }

  static Object toFraction(Object value) {
    Double real = Conversions.toFraction(settled(value));
    return value instanceof Quotient quotient ? of(real, quotient.exact, false) : real;
  }

  /** {@code int(errors / total * 100)} asks for whole percent, and still has lost them all. */
  static Object toInteger(Object value) {
    Long real = Conversions.toInteger(settled(value));
    return value instanceof Quotient(_, var exact, var counts)
        ? of(real, exact.round(RoundingMode.DOWN), counts)
        : real;
  }

  static Object round(String function, Object number, RoundingMode mode) {
    Object real = Numbers.round(function, settled(number), mode);
    return number instanceof Quotient quotient
        ? of((Number) real, quotient.exact.round(mode), false)
        : real;
  }

  /** The order of two numbers if no remainder were dropped, or 0 if neither is a quotient. */
  static int compareExactly(Object a, Object b) {
    if (!(a instanceof Quotient) && !(b instanceof Quotient)) {
      return 0;
    }
    Rational x = exactOf(a);
    Rational y = exactOf(b);
    // A fraction is the nearest that there is to what its author meant.
    return x == null || y == null || a instanceof Double || b instanceof Double
        ? Numbers.compare(fractionOf(a), fractionOf(b))
        : x.minus(y).signum();
  }

  /** For two numbers, of which one at least is a quotient. */
  static boolean ordered(String operator, Object a, Object b, IntPredicate wanted) {
    boolean answer = Comparisons.ordered(operator, settled(a), settled(b), wanted);
    boolean asksWhichUnit = operator.equals("==") && isCount(a) && isCount(b);
    boolean unordered = Numbers.isNaN(a) || Numbers.isNaN(b);
    if (!asksWhichUnit && !unordered && answer != wanted.test(compareExactly(a, b))) {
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
      case Map<?, ?> members -> Maps.transformValues(members, Quotient::settled);
      default -> value;
    };
  }

  private static boolean isCount(Object number) {
    return number instanceof Long || (number instanceof Quotient quotient && quotient.counts);
  }

  /** Null for NaN and the infinities. */
  private static @Nullable Rational exactOf(Object number) {
    return switch (number) {
      case Quotient quotient -> quotient.exact;
      case Double fraction when !Double.isFinite(fraction) -> null;
      default -> Rational.of(number);
    };
  }

  private static double fractionOf(Object number) {
    return number instanceof Quotient quotient
        ? quotient.exact.toFraction()
        : Numbers.toFraction("/", number);
  }
}
