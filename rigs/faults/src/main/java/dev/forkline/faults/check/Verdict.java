package dev.forkline.faults.check;

import dev.forkline.faults.record.Rule;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** How often each rule was checked and broken, with the first evidence. Safe for many threads. */
public final class Verdict {
  private static final int MAX_EXAMPLES = 8;
  private static final int MAX_EVIDENCE_CHARS = 1500;

  private final Map<Rule, Long> cases = new EnumMap<>(Rule.class);
  private final Map<Rule, Long> violations = new EnumMap<>(Rule.class);
  private final Map<Rule, List<String>> evidence = new EnumMap<>(Rule.class);
  private final Map<String, Long> tallies = new TreeMap<>();

  synchronized void check(Rule rule, boolean held, Supplier<String> proof) {
    cases.merge(rule, 1L, Long::sum);
    if (!held && violations.merge(rule, 1L, Long::sum) <= MAX_EXAMPLES) {
      String text = proof.get();
      evidence
          .computeIfAbsent(rule, _ -> new ArrayList<>())
          .add(text.substring(0, Math.min(text.length(), MAX_EVIDENCE_CHARS)));
    }
  }

  /** Counts something that shows what the run exercised. */
  synchronized void tally(String what) {
    tallies.merge(what, 1L, Long::sum);
  }

  synchronized long cases(Rule rule) {
    return cases.getOrDefault(rule, 0L);
  }

  synchronized long violations(Rule rule) {
    return violations.getOrDefault(rule, 0L);
  }

  synchronized List<String> evidence(Rule rule) {
    return List.copyOf(evidence.getOrDefault(rule, List.of()));
  }

  synchronized Map<String, Long> tallies() {
    return new TreeMap<>(tallies);
  }
}
