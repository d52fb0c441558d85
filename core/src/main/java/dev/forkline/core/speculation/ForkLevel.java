package dev.forkline.core.speculation;

import dev.forkline.runbook.Step;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step's part of a {@link ForkTree}. */
final class ForkLevel {
  final Step step;
  final GuessableFacets.Links links;

  /** How many steps after the turn it comes. */
  final int place;

  /** Whether real results alone have given its output. */
  final boolean sure;

  /** Likeliest first. Empty if its output is sure. */
  final List<Fork> forks = new ArrayList<>(2);

  /** When it is skipped; null if that is unlikely. */
  @Nullable Premises skipped;

  /** The odds of the foreseen paths on which its condition holds. */
  double runOdds;

  ForkLevel(Step step, GuessableFacets.Links links, int place, boolean sure) {
    this.step = step;
    this.links = links;
    this.place = place;
    this.sure = sure;
  }

  /** Adds a fork, or more odds to the one that makes the same calls. */
  void add(Prospect prospect, Premises premises) {
    Premises either = premises;
    for (int i = 0; i < forks.size(); i++) {
      if (forks.get(i).prospect().equals(prospect)) {
        either = forks.remove(i).premises().or(premises);
        break;
      }
    }
    int rank = 0;
    while (rank < forks.size() && forks.get(rank).odds() >= either.odds()) {
      rank++;
    }
    forks.add(rank, new Fork(prospect, either));
  }

  /** Whether it is a read still to end, or something that one waits for. */
  boolean isInRace() {
    return !sure && (links.early || links.holdsBack || !links.offers.isEmpty());
  }

  /** Whether its likeliest fork has a real result. */
  boolean hasLanded() {
    return !forks.isEmpty() && forks.getFirst().prospect().view() != null;
  }

  /** The odds that it runs, counting in the paths that nobody has foreseen. */
  double mayRunOdds() {
    return skipped == null ? 1 : 1 - skipped.odds();
  }
}
