package dev.forkline.runbook.expression;

import dev.cel.common.values.CelByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Order. NaN is neither equal to, less than nor greater than any number. */
final class Comparisons {
  private Comparisons() {}

  static boolean ordered(String operator, Object a, Object b, IntPredicate wanted) {
    if (a instanceof Quotient || b instanceof Quotient) {
      return Quotient.ordered(operator, a, b, wanted);
    }
    boolean unordered =
        (Numbers.isNaN(a) && Numbers.isNumber(b)) || (Numbers.isNaN(b) && Numbers.isNumber(a));
    return !unordered && wanted.test(compare(operator, a, b));
  }

  private static int compare(String function, Object a, Object b) {
    if (a instanceof Quotient || b instanceof Quotient) {
      return Quotient.compareExactly(a, b);
    }
    if (Numbers.isNumber(a) && Numbers.isNumber(b)) {
      return Numbers.compare(a, b);
    }
    return switch (a) {
      case String x when b instanceof String y -> x.compareTo(y);
      case Boolean x when b instanceof Boolean y -> x.compareTo(y);
      case Instant x when b instanceof Instant y -> x.compareTo(y);
      case Duration x when b instanceof Duration y -> x.compareTo(y);
      case CelByteString x when b instanceof CelByteString y ->
          CelByteString.unsignedLexicographicalComparator().compare(x, y);
      default ->
          throw DecimalTexts.numberIn(Numbers.isNumber(a) ? b : a) != null
                  && (Numbers.isNumber(a) || Numbers.isNumber(b))
              ? DecimalTexts.numberAndText()
              : Functions.misfit(function);
    };
  }

  /** The greatest for a {@code sign} of 1, and the least for -1. It is NaN if any of them is. */
  static Object extreme(String function, Collection<?> values, int sign) {
    if (values.isEmpty()) {
      throw new ExpressionException("'" + function + "' needs a list that is not empty");
    }
    Object best = values.iterator().next();
    for (Object value : values) {
      // Of two zeros, -0.0 is the lesser.
      int zeros = Boolean.compare(best.equals(-0.0), value.equals(-0.0));
      int tie = zeros != 0 ? zeros : Quotient.compareExactly(value, best);
      if (ordered(function, value, best, order -> sign * (order == 0 ? tie : order) > 0)
          || Numbers.isNaN(value)) {
        best = value;
      }
    }
    return DecimalTexts.checkExtreme(best, values, sign);
  }

  /** Wherever NaN went, a runbook that takes the first or last would blame it for being worst. */
  static List<Object> sortBy(Collection<?> items, Collection<?> keys, boolean byLetters) {
    List<Object> unsorted = new ArrayList<>(items);
    List<Object> order = new ArrayList<>(keys);
    if (order.size() > 1 && order.stream().map(Masked::refuse).anyMatch(Numbers::isNaN)) {
      throw new ExpressionException(
          "NaN has no place in a sorted list; leave it out with filter() and math.isNaN()");
    }
    List<Integer> places =
        IntStream.range(0, order.size())
            .boxed()
            .sorted((i, j) -> compare("sort", order.get(i), order.get(j)))
            .toList();
    if (!byLetters) {
      DecimalTexts.checkSorted(places.stream().map(order::get).toList());
    }
    List<Object> sorted = places.stream().map(unsorted::get).toList();
    if (order.stream().anyMatch(Quotient.class::isInstance)) {
      List<Object> real = sortBy(items, (List<?>) Quotient.settled(order), byLetters);
      if (!Quotient.settled(real).equals(Quotient.settled(sorted))) {
        throw new Quotient.Misread();
      }
    }
    return sorted;
  }
}
