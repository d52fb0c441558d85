package dev.forkline.runbook.expression;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a comparison of text whose answer would be another if the text were read as a number.
 * Prometheus gives its samples as text, so {@code up == 0} would be false, and "9" above "120".
 */
final class DecimalTexts {
  /** Whether the evaluation in progress refuses them. */
  static final ScopedValue<Boolean> REFUSED = ScopedValue.newInstance();

  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d{1,3})?");

  /** No sample is longer, and parsing takes the square of the length. */
  private static final int MAX_CHARS = 400;

  private DecimalTexts() {}

  /** A {@link BigDecimal}, a {@link Double} that is not finite, or null if it is no such text. */
  static @Nullable Number numberIn(Object value) {
    if (!(value instanceof String text) || text.length() > MAX_CHARS) {
      return null;
    }
    String bare = text.strip();
    return switch (bare) {
      case "NaN" -> Double.NaN;
      case "+Inf" -> Double.POSITIVE_INFINITY;
      case "-Inf" -> Double.NEGATIVE_INFINITY;
      default -> DECIMAL.matcher(bare).matches() ? new BigDecimal(bare) : null;
    };
  }

  /** Whether one is a number, and the other a text that spells it. */
  static boolean spellsNumber(Object a, Object b) {
    return Numbers.isNumber(a) ? spells(b, a) : Numbers.isNumber(b) && spells(a, b);
  }

  private static boolean spells(Object text, Object number) {
    Number spelt = numberIn(text);
    if (number instanceof Double fraction) {
      return spelt != null && spelt.doubleValue() == fraction;
    }
    return spelt instanceof BigDecimal exact && exact.compareTo(Numbers.exact(number)) == 0;
  }

  static boolean equal(Equality rules, Object a, Object b) {
    boolean equal = rules.equal(a, b);
    if (!equal && REFUSED.get() && rules.equalAsNumbers(a, b)) {
      throw numberAndText();
    }
    return equal;
  }

  static boolean contains(Equality rules, Object container, Object value) {
    boolean found = rules.contains(container, value);
    if (!found && REFUSED.get() && rules.containsAsNumber(container, value)) {
      throw numberAndText();
    }
    return found;
  }

  /** {@code key} was not found among these. */
  static void checkMiss(Collection<?> keys, Object key) {
    if (REFUSED.get() && keys.stream().anyMatch(each -> spellsNumber(each, key))) {
      throw numberAndText();
    }
  }

  /** Of items that are all different. */
  static List<?> checkDistinct(List<?> items) {
    var numbers = new HashSet<Object>();
    items.stream().filter(Numbers::isNumber).forEach(it -> numbers.add(Numbers.identity(it)));
    if (numbers.isEmpty() || !REFUSED.get()) {
      return items;
    }
    for (Object item : items) {
      if (numberIn(item) instanceof BigDecimal exact
          && (numbers.contains(exact.stripTrailingZeros())
              || (exact.stripTrailingZeros().scale() > 0
                  && numbers.contains(Numbers.identity(exact.doubleValue()))))) {
        throw numberAndText();
      }
    }
    return items;
  }

  static boolean ordered(String operator, Object a, Object b, IntPredicate wanted) {
    boolean answer = Comparisons.ordered(operator, a, b, wanted);
    Number x = numberIn(a);
    Number y = x == null ? null : numberIn(b);
    if (x != null && y != null && REFUSED.get() && answer != inOrder(x, y, wanted)) {
      throw misordered(a, b);
    }
    return answer;
  }

  /** Of keys that are sorted by their letters. */
  static void checkSorted(List<Object> keys) {
    Object lastKey = "";
    Number last = null;
    for (Object key : keys) {
      Number number = numberIn(key);
      if (number != null) {
        if (last != null && REFUSED.get() && !inOrder(last, number, order -> order <= 0)) {
          throw misordered(lastKey, key);
        }
        lastKey = key;
        last = number;
      }
    }
  }

  /** Of the greatest by its letters for a {@code sign} of 1, and the least for -1. */
  static Object checkExtreme(Object best, Collection<?> values, int sign) {
    Number chosen = numberIn(best);
    if (chosen == null || Numbers.isNaN(chosen)) {
      return best;
    }
    for (Object value : values) {
      Number other = numberIn(value);
      if (other != null && REFUSED.get() && !inOrder(chosen, other, it -> sign * it >= 0)) {
        throw misordered(best, value);
      }
    }
    return best;
  }

  private static boolean inOrder(Number a, Number b, IntPredicate wanted) {
    if (a instanceof BigDecimal x && b instanceof BigDecimal y) {
      return wanted.test(x.compareTo(y));
    }
    return !Numbers.isNaN(a) && !Numbers.isNaN(b) && wanted.test(Double.compare(far(a), far(b)));
  }

  /** Beside an infinity, any finite number will do. */
  private static double far(Number number) {
    return number instanceof Double infinite ? infinite : 0;
  }

  static ExpressionException numberAndText() {
    return new ExpressionException(
        "it compares a number with a text that spells one. To compare numbers, put double() around"
            + " the text; to compare texts, put string() around the number");
  }

  private static ExpressionException misordered(Object a, Object b) {
    return new ExpressionException(
        ("to order \"%s\" and \"%s\" as numbers, put double() around each; to order them by their"
                + " letters, which gives another answer, put string()")
            .formatted(shown(a), shown(b)));
  }

  private static String shown(Object text) {
    return Ascii.truncate(text.toString(), 24, "...");
  }
}
