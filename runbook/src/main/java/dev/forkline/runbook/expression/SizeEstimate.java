package dev.forkline.runbook.expression;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How large a result will be at least, for the functions whose result can dwarf their operands. */
final class SizeEstimate {
  /** A clause of a format: its precision, and its verb. */
  private static final Pattern CLAUSE = Pattern.compile("%(?:\\.(\\d*+))?(.)", Pattern.DOTALL);

  private SizeEstimate() {}

  /** In the units of the {@link WorkCosts}. */
  static long leastCostOf(String function, List<Object> operands) {
    if (function.equals("format")
        && operands.get(0) instanceof String format
        && operands.get(1) instanceof Collection<?> values) {
      return formatted(format, values.iterator());
    }
    if (function.equals("join")
        && operands.get(0) instanceof Collection<?> items
        && operands.get(1) instanceof String glue) {
      return Math.max(0, items.size() - 1L) * glue.length();
    }
    if (function.equals("split")
        && operands.get(0) instanceof String text
        && operands.get(1) instanceof String separator) {
      long pieces =
          separator.isEmpty()
              ? text.codePointCount(0, text.length())
              : occurrences(text, separator);
      return WorkCosts.ELEMENT
          * (operands.getLast() instanceof Long most && most >= 0
              ? Math.min(most, pieces)
              : pieces);
    }
    return 0;
  }

  private static long occurrences(String text, String part) {
    long count = 0;
    for (int at = text.indexOf(part); at >= 0; at = text.indexOf(part, at + part.length())) {
      count++;
    }
    return count;
  }

  private static long formatted(String format, Iterator<?> values) {
    double length = 0;
    for (Matcher clause = CLAUSE.matcher(format); values.hasNext() && clause.find(); ) {
      if (!clause.group(2).equals("%")) {
        length +=
            digits(values.next())
                + (clause.group(1) == null ? 0 : Double.parseDouble("0" + clause.group(1)));
      }
    }
    return (long) length;
  }

  /** A fraction is written out with no exponent, so 1e-300 takes over 300 characters. */
  private static long digits(Object value) {
    return switch (value) {
      case Double fraction when Double.isFinite(fraction) && fraction != 0 ->
          (long) Math.abs(Math.log10(Math.abs(fraction)));
      case Collection<?> items -> items.stream().mapToLong(SizeEstimate::digits).sum();
      case Map<?, ?> map -> digits(map.keySet()) + digits(map.values());
      case Optional<?> maybe -> maybe.map(SizeEstimate::digits).orElse(0L);
      default -> 0;
    };
  }
}
