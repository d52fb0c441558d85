package dev.forkline.core.speculation;

import static dev.forkline.core.speculation.Paths.END;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.guard.CallGate.Bid;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.speculation.GuessableFacets.Links;
import dev.forkline.core.speculation.Planner.Want;
import dev.forkline.core.state.Glimpse;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides, for one plan, which scouts and hints are sent. Either buys a better guess at one fork's
 * output, some time before the real one, and always costs its call.
 */
final class GlimpseBidder {
  /** A chain's scouts set out so many of its own lengths before its barrier ends. */
  private static final double LEAD = 2;

  /** What a curious workflow supposes of one that has not paid, in case that has changed. */
  private static final double HOPED_FOR = 0.5;

  /**
   * How the turn stands.
   *
   * @param sleepsFor what is left of it if it is a timer's, and else 0
   */
  record TurnTime(long lasted, long sleepsFor) {}

  private interface Scales {
    void weigh(Links links, Prospect prospect, int fork);
  }

  private final Outlook outlook;
  private final RealPath real;
  private final ForkTree tree;
  private final Paths paths;
  private final WorkflowPrices quotes;
  private final TrackRecord record;
  private final PlanDraft draft;
  private final TurnTime turn;

  GlimpseBidder(ForkTree tree, WorkflowPrices quotes, PlanDraft draft, TurnTime turn) {
    this.tree = tree;
    this.quotes = quotes;
    this.draft = draft;
    this.turn = turn;
    paths = tree.space.paths;
    outlook = tree.guesser.judge.outlook();
    real = tree.guesser.judge.real();
    record = tree.guesser.judge.record();
  }

  /** Returns a bit for each step, counted from the turn, whose scout or hint is on its way. */
  int bidForHints() {
    return weighForks(links -> tree.guesser.rules().allowHint(links.index), this::weighHint);
  }

  /** {@code running} are the forks whose own calls have started, or do now. */
  void bidForScouts(List<Candidate> running) {
    GuessingRules rules = tree.guesser.rules();
    weighForks(
        rules::allowScout,
        (links, prospect, fork) -> {
          if (running.stream().noneMatch(it -> it.prospect().equals(prospect))
              && (paths.isSure(fork) || rules.allowFork(links.index, real.scope()))) {
            weighScout(links, prospect, fork);
          }
        });
  }

  /** It leaves out a fork that another's reply may soon refute. */
  private int weighForks(Predicate<Links> steps, Scales scales) {
    int sighted = 0;
    for (int place = 0; place < tree.depth; place++) {
      ForkLevel level = tree.level(place);
      Links links = tree.links(level);
      int first = links.readers.length > 0 && steps.test(links) ? level.forks : END;
      for (int fork = first; fork != END; fork = paths.next(fork)) {
        Prospect prospect = tree.prospectOf(fork);
        if (prospect.sighting != null && prospect.sighting.started() == 0) {
          prospect.wasRefusedHint |= prospect.sighting.kind == Glimpse.HINT;
          prospect.sighting = null; // It was not let through.
        }
        if (prospect.lacksSighting() && (paths.awaited(fork) & sighted) == 0) {
          scales.weigh(links, prospect, fork);
        }
        sighted |= prospect.awaited() != null ? 1 << place : 0;
      }
    }
    return sighted;
  }

  private void weighScout(Links links, Prospect prospect, int fork) {
    int barrier = lastToPass(links);
    double odds = barrier < 0 ? 0 : oddsPast(links.barriers, fork, Glimpse.SCOUT);
    if (odds == 0 || !quotes.allows(links.step)) {
      return;
    }
    double own = quotes.meanMillis(links.step);
    double follows = followersMillis(links);
    double ahead = untilEndOf(barrier);
    double saved =
        odds * gain(links, prospect, Glimpse.SCOUT) * Math.min(ahead, Math.min(own, follows));
    if (saved <= quotes.priceOfGlimpse(links.step, own) * prospect.itemCount) {
      return;
    }
    if (ahead > LEAD * (own + follows)) {
      draft.lookAgainIn(
          Math.max(
              ahead - LEAD * (own + follows),
              Math.max(own, turn.sleepsFor() > 0 ? 0 : (double) turn.lasted()) / 4));
    } else {
      want(links, prospect, Glimpse.SCOUT, prospect.versions(outlook), saved);
    }
  }

  private void weighHint(Links links, Prospect prospect, int fork) {
    Step hint = requireNonNull(links.step.hint());
    double own = quotes.meanMillis(links.step);
    double share = record.glimpses(links.offers[0], Glimpse.HINT).shareOfTime();
    double takes = own * (tree.guesser.isCurious() ? Math.min(share, 1 - HOPED_FOR) : share);
    List<Outlook.Call> calls = prospect.calls(outlook);
    double left = own - (calls.isEmpty() ? 0 : draft.now - calls.getFirst().sentAt());
    double saved =
        oddsPast(links.hintBarriers, fork, Glimpse.HINT)
            * gain(links, prospect, Glimpse.HINT)
            * Math.min(left - takes, followersMillis(links));
    if (saved <= quotes.priceOfGlimpse(hint, takes) || !quotes.allows(hint)) {
      return;
    }
    Scope scope = real.scope();
    for (int source : hint.dependencies()) {
      if (scope.view(source) == null) {
        var guessed = requireNonNull(prospect.assumed).view(source);
        if (guessed == null || !tree.guesser.rules().allowGuessedHint(links.index)) {
          return;
        }
        scope = scope.with(source, guessed);
      }
    }
    // The step's very request would be a hedge, which a tool may take for a copy.
    if (hint.evaluate(scope) instanceof Demand.Calls call
        && !(call.equals(prospect.demand) && outlook.tool(hint).equals(outlook.tool(links.step)))) {
      want(links, prospect, Glimpse.HINT, outlook.versions(hint, call.items()), saved);
    }
  }

  private void want(
      Links links, Prospect prospect, Glimpse kind, List<Version> calls, double saved) {
    if (prospect.sighting == null) {
      List<Version> versions = calls.stream().map(it -> it.as(kind)).toList();
      prospect.sighting = new Sighting(kind, versions, links.offers.length);
    }
    var bid = new Bid(0, saved / calls.size(), false);
    prospect.sighting.versions.forEach(version -> draft.wants.add(new Want(version, false, bid)));
  }

  /** By how much it would raise the odds of the first guess, for the facet that it helps most. */
  private double gain(Links links, Prospect prospect, Glimpse kind) {
    double best = 0;
    for (Facet facet : links.offers) {
      if (tree.guesser.rules().allowGlimpse(facet, kind)) {
        GlimpseRecord seen = record.glimpses(facet, kind);
        double holds = seen.trust() * seen.answerRate();
        double known =
            tree.guesser.chances(prospect, facet) == 0 ? 0 : tree.guesser.odds(prospect, facet, 0);
        best =
            Math.max(best, Math.max(holds, tree.guesser.isCurious() ? HOPED_FOR : 0) * (1 - known));
      }
    }
    return best;
  }

  /** The last barrier that a scout of this step would pass, or -1. */
  private int lastToPass(Links links) {
    for (int i = links.barriers.length - 1; i >= 0; i--) {
      int barrier = links.barriers[i];
      if (isAhead(barrier) && !step(barrier).isEnd()) {
        return barrier;
      }
    }
    return -1;
  }

  /**
   * A fork's odds, if it passes only what it may. Any other kind of step must have had its turn.
   */
  private double oddsPast(int[] barriers, int fork, Glimpse kind) {
    int path = fork;
    for (int i = 0; i < barriers.length && path != END; i++) {
      Step barrier = step(barriers[i]);
      if (barrier.index() >= tree.turn && !barrier.isEnd() && !Ordering.letsScoutsPass(barrier)) {
        return 0;
      }
      if (!isAhead(barrier.index())) {
        continue;
      }
      if (kind == Glimpse.HINT && !barrier.isEnd()) {
        return 0;
      }
      // Nobody knows how long a poll will last before it has begun.
      if (barrier.isEnd() || (barrier.poll() != null && barrier.index() > tree.turn)) {
        int skipped = tree.level(barrier.index() - tree.turn).skipped;
        path = skipped == END ? END : paths.both(path, skipped);
      }
    }
    return path == END ? 0 : paths.odds(path);
  }

  private boolean isAhead(int barrier) {
    return barrier >= tree.turn && !real.isSkipped(barrier);
  }

  /** By the steps' means, with the reads side by side. */
  private double untilEndOf(int barrier) {
    double millis = 0;
    for (int place = 0; place <= barrier - tree.turn; place++) {
      ForkLevel level = tree.level(place);
      Links links = tree.links(level);
      double mean = level.sure ? 0 : level.mayRunOdds * links.times.timing().meanMillis();
      if (place > 0) {
        millis = links.early ? Math.max(millis, level.hasLanded ? 0 : mean) : millis + mean;
      } else {
        mean += links.step.poll() == null ? 0 : (double) links.step.poll().everyMillis();
        millis =
            turn.sleepsFor() > 0
                ? (double) turn.sleepsFor()
                : Math.max(mean - turn.lasted(), mean / 4);
      }
    }
    return millis;
  }

  /** The longest chain of reads that waits for a step's output. */
  private double followersMillis(Links source) {
    var chains = new double[tree.depth];
    for (int place = tree.depth - 1; place >= source.index - tree.turn; place--) {
      for (int reader : tree.links(tree.level(place)).readers) {
        int at = reader - tree.turn;
        if (at < tree.depth
            && !tree.level(at).sure
            && tree.guesser.rules().allowReading(reader, tree.turn + place)) {
          double chain = quotes.meanMillis(step(reader)) + chains[at];
          chains[place] = Math.max(chains[place], tree.level(at).mayRunOdds * chain);
        }
      }
    }
    return chains[source.index - tree.turn];
  }

  private Step step(int index) {
    return tree.guesser.wiring.of(index).step;
  }
}
