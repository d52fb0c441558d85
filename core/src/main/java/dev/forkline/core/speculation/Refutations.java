package dev.forkline.core.speculation;

import dev.forkline.core.protocol.Version;
import dev.forkline.runbook.Scope;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds which step's result was the first to refute each fork that has started. */
final class Refutations {
  private static final class Wager {
    final Prospect prospect;
    final Premises premises;
    @Nullable Integer refuter;

    Wager(Prospect prospect, Premises premises) {
      this.prospect = prospect;
      this.premises = premises;
    }
  }

  private final List<Wager> wagers = new ArrayList<>(0);

  /** A fork is judged by the guesses that it started on, whatever may lead to it later. */
  void watch(List<Candidate> running) {
    for (Candidate candidate : running) {
      Prospect prospect = candidate.fork().prospect();
      if (!candidate.premises().isSure() && !isWatched(prospect)) {
        wagers.add(new Wager(prospect, candidate.premises()));
      }
    }
  }

  private boolean isWatched(Prospect prospect) {
    for (Wager wager : wagers) {
      if (wager.prospect.equals(prospect)) {
        return true;
      }
    }
    return false;
  }

  /** {@code step} has just been confirmed, and its calls are about to be dropped. */
  void confirmed(int step, Outlook outlook, Guesser guesser) {
    wagers.removeIf(wager -> wager.prospect.step.index() < step);
    for (Wager wager : wagers) {
      if (wager.refuter == null && refutes(step, wager.premises, outlook.scope(), guesser)) {
        wager.refuter = step;
        wager.prospect.callsWhenRefuted = wager.prospect.calls(outlook).size();
      }
    }
  }

  private static boolean refutes(int step, Premises premises, Scope real, Guesser guesser) {
    for (Premises.Guess guess : premises.guesses()) {
      FacetValue guessed = guess.value();
      if (guessed.facet.step == step
          && !guessed.meansTheSameAs(guesser.evaluations(step).realValue(guessed.facet, real))) {
        return true;
      }
    }
    return false;
  }

  @Nullable Integer refuterOf(Version version) {
    for (Wager wager : wagers) {
      if (wager.refuter != null
          && wager.prospect.step.index() == version.step()
          && wager.prospect.items().stream().anyMatch(item -> item.args().equals(version.args()))) {
        return wager.refuter;
      }
    }
    return null;
  }
}
