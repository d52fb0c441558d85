package dev.forkline.runbook.expression;

import java.util.Set;

/**
 * The lists of rounds that an expression can read. An item that is counted from the end of one is a
 * path like any other, so that the expression needs only that round.
 *
 * @param repeats the ids of those under {@code steps}
 * @param indexIsRound whether {@code index} is the size of {@code rounds}, and not an item's place
 */
public record RoundLists(Set<String> repeats, boolean indexIsRound) {
  public static final RoundLists NONE = new RoundLists(Set.of(), false);

  boolean include(AccessPath list) {
    return list.variable() == Variable.ROUNDS
        ? list.hops().isEmpty()
        : list.variable() == Variable.STEPS
            && list.hops().size() == 1
            && repeats.contains(list.member());
  }
}
