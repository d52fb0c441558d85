package dev.forkline.core.speculation;

import dev.forkline.core.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds which step's result was the first to refute each fork that has started. */
final class Refutations {
  private static final class Wager {
    final Prospect prospect;
    final int step;

    /** For each of its guesses, the facet and then the value. */
    final int[] guesses;

    @Nullable Integer refuter;

    Wager(Prospect prospect, int[] guesses) {
      this.prospect = prospect;
      this.guesses = guesses;
      step = prospect.step.index();
    }
  }

  private final List<Wager> wagers = new ArrayList<>();

  /** A fork is judged by the guesses that it started on, whatever may lead to it later. */
  void watch(List<Candidate> running, Paths paths) {
    for (Candidate candidate : running) {
      Prospect prospect = candidate.prospect();
      if (!candidate.isSure() && !prospect.isWatched) {
        prospect.isWatched = true;
        wagers.add(new Wager(prospect, guessesOf(candidate.path(), paths)));
      }
    }
  }

  private static int[] guessesOf(int path, Paths paths) {
    var guesses = new int[2 * Long.bitCount(paths.guesses(path))];
    int at = 0;
    for (long rest = paths.guesses(path); rest != 0; rest &= rest - 1) {
      guesses[at++] = paths.guessedFacet(Long.numberOfTrailingZeros(rest));
      guesses[at++] = paths.guessedValue(Long.numberOfTrailingZeros(rest));
    }
    return guesses;
  }

  /** {@code step} has just been confirmed, and its calls are about to be dropped. */
  void confirmed(int step, Outlook outlook, Guesser guesser) {
    for (int i = wagers.size() - 1; i >= 0; i--) {
      Wager wager = wagers.get(i);
      if (wager.step < step) {
        wagers.remove(i);
      } else if (wager.refuter == null && refutes(step, wager.guesses, outlook, guesser)) {
        wager.refuter = step;
        wager.prospect.callsWhenRefuted = wager.prospect.calls(outlook).size();
      }
    }
  }

  private static boolean refutes(int step, int[] guesses, Outlook outlook, Guesser guesser) {
    for (int at = 0; at < guesses.length; at += 2) {
      Facet facet = guesser.wiring.facet(guesses[at]);
      if (facet.step == step && guesses[at + 1] != guesser.values.real(facet, outlook.scope())) {
        return true;
      }
    }
    return false;
  }

  @Nullable Integer refuterOf(Version version) {
    for (Wager wager : wagers) {
      if (wager.refuter != null
          && wager.step == version.step()
          && wager.prospect.items().stream().anyMatch(item -> item.args().equals(version.args()))) {
        return wager.refuter;
      }
    }
    return null;
  }
}
