package dev.forkline.core.speculation;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The guesses that something rests on.
 *
 * @param odds that it turns out real
 * @param awaited a bit for each step, counted from the turn, whose result could refute it
 */
record Premises(List<Guess> guesses, double odds, int awaited) {
  static final Premises NONE = new Premises(List.of(), 1, 0);

  /** Odds are estimates, and must never add up to what passes for certainty. */
  static final double ALMOST_SURE = 0.999;

  /** A value that is not sure yet, with its odds over all the paths that lead to it. */
  record Guess(FacetValue value, double odds) {}

  /** For what may be reached by paths that nobody has foreseen. */
  static Premises unforeseen(double odds) {
    return new Premises(List.of(), odds, 0);
  }

  boolean isSure() {
    return odds == 1 && guesses.isEmpty();
  }

  /** These premises, and that a step then gives this value. */
  Premises plus(FacetValue value) {
    if (isSure()) {
      return this;
    }
    var longer = new ArrayList<Guess>(guesses.size() + 1);
    longer.addAll(guesses);
    longer.add(new Guess(value, odds));
    return new Premises(longer, odds, awaited);
  }

  /** That both hold; null if they contradict each other. A guess that both make counts once. */
  @Nullable Premises and(Premises other) {
    if (isSure() || other.isSure()) {
      return isSure() ? other : this;
    }
    var all = new ArrayList<>(guesses);
    double sharedOdds = 1;
    for (Guess theirs : other.guesses) {
      for (Guess ours : guesses) {
        FacetValue.Relation relation = ours.value().relationTo(theirs.value());
        if (relation == FacetValue.Relation.CONTRARY) {
          return null;
        }
        if (relation == FacetValue.Relation.AGREEING) {
          sharedOdds = Math.min(sharedOdds, Math.max(ours.odds(), theirs.odds()));
        }
      }
      if (!guesses.contains(theirs)) {
        all.add(theirs);
      }
    }
    double both = Math.min(odds * other.odds / sharedOdds, Math.min(odds, other.odds));
    return new Premises(all, both, awaited | other.awaited);
  }

  /** That one of two separate paths holds. Where they rejoin, only common guesses are needed. */
  Premises or(Premises other) {
    var common = new ArrayList<Guess>(0);
    for (Guess guess : guesses) {
      if (other.guesses.contains(guess)) {
        common.add(guess);
      }
    }
    double either = Math.min(odds + other.odds, ALMOST_SURE);
    return new Premises(common, either, odds >= other.odds ? awaited : other.awaited);
  }
}
