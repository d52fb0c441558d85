package dev.forkline.runbook.expression;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/** An exact number, in which {@code 7 / 100 * 100} is 7. Its denominator is above zero. */
record Rational(BigInteger numerator, BigInteger denominator) {
  /** Past this the lowest bits are dropped, since each squaring would double the work. */
  private static final int MAX_BITS = 2048;

  /** A fraction is taken as it is written, so 0.1 is a tenth. */
  static Rational of(Object finite) {
    BigDecimal decimal =
        finite instanceof Double fraction ? BigDecimal.valueOf(fraction) : Numbers.exact(finite);
    int scale = Math.max(0, decimal.scale());
    return of(decimal.setScale(scale).unscaledValue(), BigInteger.TEN.pow(scale));
  }

  private static Rational of(BigInteger numerator, BigInteger denominator) {
    if (denominator.signum() < 0) {
      return of(numerator.negate(), denominator.negate());
    }
    int excess = Math.max(0, Math.max(numerator.bitLength(), denominator.bitLength()) - MAX_BITS);
    return new Rational(
        numerator.shiftRight(excess), denominator.shiftRight(excess).max(BigInteger.ONE));
  }

  Rational plus(Rational other) {
    return of(
        numerator.multiply(other.denominator).add(other.numerator.multiply(denominator)),
        denominator.multiply(other.denominator));
  }

  Rational minus(Rational other) {
    return plus(new Rational(other.numerator.negate(), other.denominator));
  }

  Rational times(Rational other) {
    return of(numerator.multiply(other.numerator), denominator.multiply(other.denominator));
  }

  Rational over(Rational notZero) {
    return of(numerator.multiply(notZero.denominator), denominator.multiply(notZero.numerator));
  }

  Rational round(RoundingMode mode) {
    BigDecimal whole = new BigDecimal(numerator).divide(new BigDecimal(denominator), 0, mode);
    return new Rational(whole.toBigInteger(), BigInteger.ONE);
  }

  int signum() {
    return numerator.signum();
  }

  double toFraction() {
    return new BigDecimal(numerator)
        .divide(new BigDecimal(denominator), MathContext.DECIMAL128)
        .doubleValue();
  }
}
