package dev.forkline.runbook.route;

import com.google.re2j.Pattern;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Regexes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one label of an alert.
 *
 * @param regex null if the label is compared with {@code value} itself
 */
record LabelMatcher(String name, boolean negated, String value, @Nullable Pattern regex) {
  static LabelMatcher equal(String name, String value) {
    return new LabelMatcher(name, false, value, null);
  }

  /** Reads a route's {@code matchers}. Each item may hold several. */
  static List<LabelMatcher> readAll(Field list) {
    var matchers = new ArrayList<LabelMatcher>();
    for (Field item : list.items()) {
      try {
        matchers.addAll(read(item, Limits.MAX_ROUTE_REGEX_SIZE - sizeOf(matchers)));
        if (matchers.size() > Limits.MAX_ROUTE_MATCHERS) {
          list.reject("there are over " + Limits.MAX_ROUTE_MATCHERS + " matchers.", "Drop some.");
          break;
        }
        if (sizeOf(matchers) > Limits.MAX_ROUTE_REGEX_SIZE) {
          item.reject(
              "this route's regular expressions have over %d characters, with their counted repetitions written out."
                  .formatted(Limits.MAX_ROUTE_REGEX_SIZE),
              "Use + or * in place of {n}, or split the route.");
          break;
        }
      } catch (IllegalArgumentException | ExpressionException e) {
        item.reject(
            "the matcher %s cannot be read: %s."
                .formatted(Wording.show(item.node()), e.getMessage()),
            "Write it as in Alertmanager: name=\"value\", with one of =, !=, =~ and !~.");
      }
    }
    return matchers;
  }

  private static int sizeOf(List<LabelMatcher> matchers) {
    return matchers.stream().mapToInt(it -> it.regex == null ? 0 : it.regex.programSize()).sum();
  }

  private static List<LabelMatcher> read(Field item, int room) {
    String text = item.text();
    if (text != null && text.length() > Limits.MAX_MATCHER_CHARS) {
      throw new IllegalArgumentException("it has over " + Limits.MAX_MATCHER_CHARS + " characters");
    }
    return text == null ? List.of() : MatcherSyntax.read(text, written -> compile(written, room));
  }

  /** It stops once they are larger than {@code room}. */
  private static List<LabelMatcher> compile(List<MatcherSyntax.Written> all, int room) {
    var matchers = new ArrayList<LabelMatcher>();
    for (int i = 0; i < all.size() && sizeOf(matchers) <= room; i++) {
      matchers.add(compile(all.get(i)));
    }
    return matchers;
  }

  private static LabelMatcher compile(MatcherSyntax.Written written) {
    return new LabelMatcher(
        written.name(),
        written.operator().startsWith("!"),
        written.value(),
        written.operator().endsWith("~") ? Regexes.anchored(written.value()) : null);
  }

  /** Valid ones that Alertmanager too would read otherwise than their author is likely to mean. */
  static void warn(Field list) {
    for (Field item : list.items()) {
      for (LabelMatcher written : read(item, Limits.MAX_ROUTE_REGEX_SIZE)) {
        if (written.value().matches("(?s)['`‘“].*['`’”]|=.*")) {
          item.reject(
              "this compares %s with %s, marks and all."
                  .formatted(written.name(), Wording.quote(written.value())),
              "Write one =, and put the value in straight double quotes.");
        }
      }
    }
  }

  boolean matches(String label) {
    return negated != (regex == null ? value.equals(label) : regex.matcher(label).find());
  }
}
