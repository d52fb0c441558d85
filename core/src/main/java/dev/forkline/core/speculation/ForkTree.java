package dev.forkline.core.speculation;

import static dev.forkline.core.speculation.Paths.END;
import static dev.forkline.core.speculation.Paths.SURE;

import dev.forkline.core.state.Glimpse;
import dev.forkline.runbook.scope.Scope;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The likely futures of a workflow, grown afresh from the real results after each change. A tree
 * lies in its thread's {@link Workspace}, and so lasts only until that thread grows the next.
 *
 * <p>Step by step, the likely values of what a step reads give its forks. A fork's real result, or
 * else the guesses for it, give the likely values that later steps read. Paths that lead to the
 * same call or the same value are merged, and their odds add up.
 */
final class ForkTree {
  private static final double MIN_ODDS = 0.05;
  private static final double MIN_ODDS_TO_GUESS_ON = 0.14;
  private static final int MAX_PATHS = 8;

  final Guesser guesser;
  final Workspace space;
  final int turn;

  /** How many levels it has. */
  final int depth;

  private final Outlook outlook;
  private final RealPath real;
  private final GuessableFacets wiring;
  private final Evaluations evaluations;
  private final FacetValues values;
  private final Paths paths;
  private final Scope scope;
  private final double minOdds;

  ForkTree(Outlook outlook, RealPath real, Guesser guesser, boolean prunes) {
    this.outlook = outlook;
    this.real = real;
    this.guesser = guesser;
    wiring = guesser.wiring;
    evaluations = guesser.evaluations;
    values = guesser.values;
    space = Workspace.cleared(wiring.facetCount());
    paths = space.paths;
    scope = real.scope();
    turn = outlook.turn();
    minOdds = prunes ? MIN_ODDS : 0;
    depth = Math.min(Math.min(real.end(), wiring.endOfEarlyReads()) - turn, GuessableFacets.REACH);
    for (int place = 0; place < depth; place++) {
      ForkLevel level = level(place);
      level.reset(scope.view(turn + place) != null);
      if (!level.sure) {
        level.isOpen = links(level).lastBarrier >= turn;
        weighCondition(level);
        growForks(level);
      }
    }
  }

  ForkLevel level(int place) {
    return space.levels[place];
  }

  GuessableFacets.Links links(ForkLevel level) {
    return wiring.of(turn + level.place);
  }

  private void weighCondition(ForkLevel level) {
    GuessableFacets.Links links = links(level);
    if (links.condition.length == 0) {
      level.runOdds = 1;
      return;
    }
    for (int path = combinations(level, links.condition); path != END; path = paths.next(path)) {
      long key = key(~links.index, links.condition, path);
      int outcome = evaluations.recall(key);
      if (outcome == Evaluations.UNKNOWN) {
        outcome = evaluations.testCondition(key, links.step, assuming(links.condition, path));
      }
      if (outcome == Evaluations.SKIPS) {
        level.skipped = paths.offer(level.skipped, outcome, path);
        level.mayRunOdds = 1 - paths.odds(level.skipped);
      } else if (outcome == Evaluations.RUNS) {
        level.runOdds = Math.min(1, level.runOdds + paths.odds(path));
      }
    }
  }

  private void growForks(ForkLevel level) {
    GuessableFacets.Links links = links(level);
    if (!links.evaluated) {
      return;
    }
    int forks = END;
    for (int path = combinations(level, links.needs); path != END; path = paths.next(path)) {
      long key = key(links.index, links.needs, path);
      int prospect = evaluations.recall(key);
      if (prospect == Evaluations.UNKNOWN) {
        prospect = evaluations.findCalls(key, links, assuming(links.needs, path));
      }
      if (prospect >= 0) {
        forks = paths.offer(forks, prospect, path);
        if (paths.isSure(path)) {
          evaluations.prospect(prospect).expectCalls();
        }
      }
    }
    level.forks = paths.ranked(forks, 0);
    for (int fork = level.forks; fork != END; fork = paths.next(fork)) {
      Prospect prospect = prospectOf(fork);
      if (prospect.sighting != null) {
        guesser.judge.follow(prospect, prospect.sighting, links);
      }
      prospect.lookForResult(outlook, scope);
    }
    level.hasLanded = level.forks != END && prospectOf(level.forks).view() != null;
  }

  Prospect prospectOf(int fork) {
    return evaluations.prospect(paths.subject(fork));
  }

  /** The likely combinations of values for those of some facets that are not sure. */
  private int combinations(ForkLevel reader, Facet[] facets) {
    int list = SURE;
    for (Facet facet : facets) {
      if (scope.view(facet.step) == null) {
        reader.isOpen = true;
        list = list == SURE ? likelyValues(facet) : combine(list, likelyValues(facet));
      }
    }
    return list;
  }

  private int combine(int firsts, int seconds) {
    int list = END;
    for (int first = firsts; first != END; first = paths.next(first)) {
      for (int second = seconds; second != END; second = paths.next(second)) {
        int both = paths.both(first, second);
        if (both != END && paths.odds(both) >= minOdds) {
          list = paths.rank(list, both);
        }
      }
    }
    return paths.limit(list, MAX_PATHS);
  }

  /** Names one of the {@link #combinations} by its values, be they sure or guessed. */
  private long key(int expression, Facet[] facets, int combination) {
    long key = Memo.extend(0, expression);
    int path = combination;
    for (int i = facets.length - 1; i >= 0; i--) {
      if (scope.view(facets[i].step) != null) {
        key = Memo.extend(key, values.real(facets[i], scope));
      } else {
        key = Memo.extend(key, paths.subject(path));
        path = paths.earlier(path);
      }
    }
    return key;
  }

  private Scope assuming(Facet[] facets, int combination) {
    Scope assumed = scope;
    int path = combination;
    for (int i = facets.length - 1; i >= 0; i--) {
      if (scope.view(facets[i].step) == null) {
        assumed = assumed.with(facets[i].step, values.view(paths.subject(path)));
        path = paths.earlier(path);
      }
    }
    return assumed;
  }

  private int likelyValues(Facet facet) {
    if (space.likelyValues[facet.id] == SURE) {
      int list = paths.limit(paths.ranked(possibleValues(facet), minOdds), MAX_PATHS);
      for (int path = list; path != END; path = paths.next(path)) {
        paths.assume(path, facet, wiring, values);
      }
      space.likelyValues[facet.id] = list;
    }
    return space.likelyValues[facet.id];
  }

  private int possibleValues(Facet facet) {
    ForkLevel level = level(facet.step - turn);
    boolean prunes = minOdds > 0;
    int list = END;
    double unforeseen = level.runOdds;
    for (int fork = level.forks; fork != END; fork = paths.next(fork)) {
      if (paths.odds(fork) >= MIN_ODDS_TO_GUESS_ON || prospectOf(fork).view() != null || !prunes) {
        list = follow(prospectOf(fork), fork, facet, list);
        unforeseen -= paths.odds(fork);
      }
    }
    if (unforeseen >= MIN_ODDS && (prunes || level.forks == END)) {
      list =
          follow(evaluations.unforeseen(facet.step), paths.add(0, 0, unforeseen, 0), facet, list);
    }
    int skipped = level.skipped;
    return skipped == END
        ? list
        : offerValue(list, FacetValues.skipped(facet), skipped, 1, paths.awaited(skipped));
  }

  /** Adds the values that a fork may give to a list. */
  private int follow(Prospect prospect, int fork, Facet facet, int known) {
    int awaited = paths.awaited(fork);
    if (prospect.view() == null) {
      // Where any arguments would give the same answer, earlier steps cannot refute it.
      awaited = awaited != 0 && guesser.followsArguments(facet) > 0.3 ? awaited : 0;
      awaited |= 1 << (facet.step - turn);
    }
    int list = known;
    int chances = guesser.chances(prospect, facet);
    for (int rank = 0; rank < chances; rank++) {
      double odds = guesser.odds(prospect, facet, rank);
      if (paths.odds(fork) * odds >= minOdds / 2) {
        list = offerValue(list, prospect.value(facet, rank), fork, odds, awaited);
      }
    }
    return list;
  }

  /** Only the real path makes a value sure: this one may rest on a barrier being skipped. */
  private int offerValue(int list, int value, int under, double odds, int awaited) {
    double inAll = Math.min(paths.odds(under) * odds, Paths.ALMOST_SURE);
    return paths.offer(list, value, paths.guesses(under), inAll, awaited);
  }

  /** The level that a facet is read from; null if its value is sure. */
  @Nullable ForkLevel unsureSource(Facet facet) {
    return scope.view(facet.step) == null ? level(facet.step - turn) : null;
  }

  /**
   * The odds that the first guess at a facet is wrong, on its step's likeliest fork. A hint that is
   * on its way lowers them.
   */
  double missOdds(ForkLevel source, Facet facet) {
    Prospect likeliest =
        source.forks == END ? evaluations.unforeseen(facet.step) : prospectOf(source.forks);
    double miss =
        guesser.chances(likeliest, facet) == 0 ? 1 : 1 - guesser.odds(likeliest, facet, 0);
    boolean hinted = likeliest.awaited() == Glimpse.HINT;
    return hinted
        ? miss * (1 - guesser.judge.record().glimpses(facet, Glimpse.HINT).shareOfMissSpared())
        : miss;
  }

  /** The forks that have no result, and that may be called now. In the order of their steps. */
  List<Candidate> candidates() {
    var candidates = new ArrayList<Candidate>();
    for (int place = 0; place < depth; place++) {
      ForkLevel level = level(place);
      GuessableFacets.Links links = links(level);
      for (int fork = links.early ? level.forks : END; fork != END; fork = paths.next(fork)) {
        Prospect prospect = prospectOf(fork);
        int path = prospect.view() == null ? pastBarriers(links, fork) : END;
        if (path != END && (paths.isSure(path) || guesser.rules().allowFork(links.index, scope))) {
          boolean leads = fork == level.forks;
          candidates.add(
              new Candidate(
                  level, prospect, path, paths.odds(path), leads, prospect.calls(outlook)));
        }
      }
    }
    return candidates;
  }

  /** A fork's path, on which each barrier before it is skipped too; none if one will not be. */
  private int pastBarriers(GuessableFacets.Links links, int fork) {
    int path = fork;
    for (int barrier : links.barriers) {
      if (barrier >= turn && path != END && !real.isSkipped(barrier)) {
        int skipped = level(barrier - turn).skipped;
        boolean mayPass = guesser.rules().allowGuessedSkip(wiring.of(barrier).step, links);
        path = skipped == END || !mayPass ? END : paths.both(path, skipped);
      }
    }
    return path;
  }
}
