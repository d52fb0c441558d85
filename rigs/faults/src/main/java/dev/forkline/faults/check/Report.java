package dev.forkline.faults.check;

import dev.forkline.faults.record.Rule;
import java.util.List;
import java.util.stream.Stream;

/**
 * A verdict in words.
 *
 * @param demandsEveryRule whether a rule that was never exercised fails the run
 * @param pool whether the run had a pool, without which it has no commands
 */
public record Report(Verdict verdict, boolean demandsEveryRule, boolean pool) {
  public boolean passed() {
    return violations() == 0
        && verdict.cases(Rule.REAL_OUTPUT) > 0
        && (!demandsEveryRule || unexercised().isEmpty());
  }

  public String text() {
    var text = new StringBuilder();
    verdict.tallies().forEach((what, count) -> text.append("%,12d  %s\n".formatted(count, what)));
    text.append("\n%-7s  %-70s %12s %10s\n".formatted("PROMISE", "RULE", "CASES", "VIOLATIONS"));
    for (Rule rule : Rule.values()) {
      text.append(
          "%-7s  %-70s %,12d %,10d\n"
              .formatted(
                  rule.promise(), rule.text(), verdict.cases(rule), verdict.violations(rule)));
    }
    for (Rule rule : Rule.values()) {
      verdict
          .evidence(rule)
          .forEach(proof -> text.append("\n").append(rule).append(": ").append(proof).append("\n"));
    }
    if (!unexercised().isEmpty()) {
      text.append("\nNever exercised: ").append(unexercised()).append("\n");
    }
    return text.append(
            "\n%s, with %,d violations.\n".formatted(passed() ? "PASSED" : "FAILED", violations()))
        .toString();
  }

  private long violations() {
    return Stream.of(Rule.values()).mapToLong(verdict::violations).sum();
  }

  private List<Rule> unexercised() {
    boolean outside = verdict.tallies().containsKey("faults: " + Checker.OUTSIDE);
    boolean regions = verdict.cases(Rule.REGIONS_ARE_SPREAD) > 0;
    return Stream.of(Rule.values())
        .filter(rule -> regions || !rule.needsRegions())
        .filter(rule -> pool || rule != Rule.COMMAND_IS_WHOLE)
        .filter(rule -> verdict.cases(rule) == 0 && !(outside && rule.needsOwnCluster()))
        .toList();
  }
}
