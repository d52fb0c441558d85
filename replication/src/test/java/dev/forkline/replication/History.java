package dev.forkline.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks, over a whole test, that all replicas apply one sequence and each term has one leader. */
final class History {
  /** A group that is founded anew counts its terms anew. */
  private record Term(int generation, long number) {}

  private final List<String> sequence = new ArrayList<>();
  private final Map<Term, String> leaders = new HashMap<>();
  private final Map<Long, String> senders = new HashMap<>();
  private final List<String> violations = new ArrayList<>();

  synchronized void applied(String node, int place, String entry) {
    if (place == sequence.size()) {
      sequence.add(entry);
    } else if (!sequence.get(place).equals(entry)) {
      violations.add(
          "%s applied %.40s in place of %.40s".formatted(node, entry, sequence.get(place)));
    }
  }

  synchronized void led(String node, int generation, long term) {
    String other = leaders.put(new Term(generation, term), node);
    check(other == null, "term " + term + " was led by " + other + " and then by " + node);
  }

  /** Unlike {@link #led}, this sees a leader that never commits. */
  synchronized void sentEntries(String node, long term) {
    String other = senders.put(term, node);
    check(other == null || other.equals(node), other + " and " + node + " both lead term " + term);
  }

  synchronized void check(boolean holds, String violation) {
    if (!holds) {
      violations.add(violation);
    }
  }

  /** For a test in which the operator gives entries up. */
  synchronized void forgetFrom(String entry) {
    sequence.subList(sequence.indexOf(entry), sequence.size()).clear();
  }

  synchronized List<String> violations() {
    return List.copyOf(violations);
  }
}
