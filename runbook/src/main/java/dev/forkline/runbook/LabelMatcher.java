package dev.forkline.runbook;

import com.google.re2j.Pattern;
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
    int instructions = 0;
    for (Field item : list.items()) {
      try {
        for (MatcherSyntax.Written written : writtenIn(item)) {
          LabelMatcher matcher = compile(written);
          matchers.add(matcher);
          instructions += matcher.regex == null ? 0 : matcher.regex.programSize();
          if (matchers.size() > Limits.MAX_ROUTE_MATCHERS) {
            list.reject("there are over " + Limits.MAX_ROUTE_MATCHERS + " matchers.", "Drop some.");
            return matchers;
          }
          if (instructions > Limits.MAX_ROUTE_REGEX_SIZE) {
            item.reject(
                "this route's regular expressions have over %d characters, with their counted repetitions written out."
                    .formatted(Limits.MAX_ROUTE_REGEX_SIZE),
                "Use + or * in place of {n}, or split the route.");
            return matchers;
          }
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

  private static List<MatcherSyntax.Written> writtenIn(Field item) {
    String text = item.text();
    if (text != null && text.length() > Limits.MAX_MATCHER_CHARS) {
      throw new IllegalArgumentException("it has over " + Limits.MAX_MATCHER_CHARS + " characters");
    }
    return text == null ? List.of() : MatcherSyntax.read(text);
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
      for (MatcherSyntax.Written written : writtenIn(item)) {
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
