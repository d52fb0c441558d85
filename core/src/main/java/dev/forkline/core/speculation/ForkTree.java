package dev.forkline.core.speculation;

import dev.forkline.core.speculation.Prospect.Chance;
import dev.forkline.runbook.Scope;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.Use;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The likely futures of a workflow, grown afresh from the real results after each change.
 *
 * <p>Step by step, the likely values of what a step reads give its forks. A fork's real result, or
 * else the guesses for it, give the likely values that later steps read. Paths that lead to the
 * same call or the same value are merged, and their odds add up.
 */
final class ForkTree {
  private static final double MIN_ODDS = 0.05;
  private static final double MIN_ODDS_TO_GUESS_ON = 0.14;
  private static final int MAX_PATHS = 8;

  /** Values for some facets, and what they rest on. */
  private record Path(List<FacetValue> values, Premises premises) {
    double odds() {
      return premises.odds();
    }
  }

  private static final List<Path> START = List.of(new Path(List.of(), Premises.NONE));
  private static final Comparator<Path> LIKELIEST = (a, b) -> Double.compare(b.odds(), a.odds());

  final List<ForkLevel> levels = new ArrayList<>();
  final Guesser guesser;
  private final Outlook outlook;
  private final RealPath real;
  private final Scope scope;
  private final int turn;
  private final int width;
  private final boolean prunes;
  private final @Nullable List<Path>[] pathsByFacet;

  @SuppressWarnings("unchecked") // Java cannot make an array of a generic type.
  ForkTree(
      Outlook outlook,
      RealPath real,
      GuessableFacets wiring,
      Guesser guesser,
      WorkflowPrices quotes) {
    this.outlook = outlook;
    this.real = real;
    this.guesser = guesser;
    scope = real.scope();
    turn = outlook.turn();
    prunes = !quotes.unlimited();
    width = prunes ? quotes.tactics().width() : 1;
    pathsByFacet = (@Nullable List<Path>[]) new List<?>[wiring.facetCount()];
    int end = Math.min(real.end(), turn + GuessableFacets.REACH);
    for (Step step : outlook.runbook().steps().subList(turn, end)) {
      int index = step.index();
      var level = new ForkLevel(step, wiring.of(index), index - turn, scope.view(index) != null);
      levels.add(level);
      if (!level.sure) {
        weighCondition(level);
        growForks(level);
      }
    }
  }

  private void weighCondition(ForkLevel level) {
    if (level.links.condition.isEmpty()) {
      level.runOdds = 1;
      return;
    }
    Evaluations evaluations = guesser.evaluations(level.step.index());
    for (Path path : paths(level.links.condition)) {
      Boolean skipped = evaluations.skipped(path.values(), scope);
      if (Boolean.TRUE.equals(skipped)) {
        level.skipped = level.skipped == null ? path.premises() : level.skipped.or(path.premises());
      } else if (skipped != null) {
        level.runOdds = Math.min(1, level.runOdds + path.odds());
      }
    }
  }

  private void growForks(ForkLevel level) {
    if (!level.links.evaluated) {
      return;
    }
    Evaluations evaluations = guesser.evaluations(level.step.index());
    for (Path path : paths(level.links.needs)) {
      Prospect prospect = evaluations.prospect(path.values(), scope);
      if (prospect != null) {
        level.add(prospect, path.premises());
        if (path.premises().isSure()) {
          prospect.expectCalls();
        }
      }
    }
    level.forks.forEach(fork -> fork.prospect().lookForResult(outlook, scope));
  }

  /** The likely combinations of values for facets of several steps. */
  private List<Path> paths(List<Facet> facets) {
    List<Path> paths = facets.isEmpty() ? START : paths(facets.getFirst());
    for (int i = 1; i < facets.size(); i++) {
      paths = combine(paths, paths(facets.get(i)));
    }
    return paths;
  }

  private List<Path> combine(List<Path> firsts, List<Path> seconds) {
    var paths = new ArrayList<Path>();
    for (Path first : firsts) {
      for (Path second : seconds) {
        Premises both = first.premises().and(second.premises());
        if (both != null) {
          var values = new ArrayList<>(first.values());
          values.addAll(second.values());
          paths.add(new Path(values, both));
        }
      }
    }
    return likeliest(paths);
  }

  private List<Path> paths(Facet facet) {
    List<Path> paths = pathsByFacet[facet.id];
    if (paths == null) {
      if (scope.view(facet.step) != null) {
        FacetValue sure = guesser.evaluations(facet.step).realValue(facet, scope);
        paths = List.of(new Path(List.of(sure), Premises.NONE));
      } else {
        paths = likelyValues(levels.get(facet.step - turn), facet);
      }
      pathsByFacet[facet.id] = paths;
    }
    return paths;
  }

  private List<Path> likelyValues(ForkLevel level, Facet facet) {
    var paths = new ArrayList<Path>();
    Evaluations evaluations = guesser.evaluations(facet.step);
    double unforeseen = level.runOdds;
    for (Fork fork : level.forks) {
      if (fork.odds() >= MIN_ODDS_TO_GUESS_ON || fork.prospect().view() != null || !prunes) {
        follow(fork, facet, paths);
        unforeseen -= fork.odds();
      }
    }
    if (unforeseen >= MIN_ODDS && (prunes || level.forks.isEmpty())) {
      follow(new Fork(evaluations.unforeseen, Premises.unforeseen(unforeseen)), facet, paths);
    }
    if (level.skipped != null) {
      add(
          paths,
          guesser.chances(evaluations.whenSkipped(), facet).getFirst().value(),
          level.skipped);
    }
    List<Path> likeliest = likeliest(paths);
    likeliest.replaceAll(
        path -> new Path(path.values(), path.premises().plus(path.values().getFirst())));
    return likeliest;
  }

  private void follow(Fork fork, Facet facet, List<Path> paths) {
    Premises under = fork.premises();
    int awaited = under.awaited();
    if (fork.prospect().view() == null) {
      // Where any arguments would give the same answer, earlier steps cannot refute it.
      awaited = (guesser.followsArguments(facet) > 0.3 ? awaited : 0) | 1 << (facet.step - turn);
    }
    List<Chance> chances = guesser.chances(fork.prospect(), facet);
    for (Chance chance : chances.subList(0, Math.min(width, chances.size()))) {
      // Only the real path makes a value sure: this one may rest on a barrier being skipped.
      double odds =
          Math.min(under.odds() * guesser.odds(fork.prospect(), chance), Premises.ALMOST_SURE);
      if (odds >= MIN_ODDS / 2 || !prunes) {
        add(paths, chance.value(), new Premises(under.guesses(), odds, awaited));
      }
    }
  }

  private static void add(List<Path> paths, FacetValue value, Premises premises) {
    for (int i = 0; i < paths.size(); i++) {
      Path path = paths.get(i);
      if (path.values().getFirst().equals(value)) {
        paths.set(i, new Path(path.values(), path.premises().or(premises)));
        return;
      }
    }
    paths.add(new Path(List.of(value), premises));
  }

  private List<Path> likeliest(List<Path> paths) {
    paths.sort(LIKELIEST);
    paths.removeIf(path -> prunes && path.odds() < MIN_ODDS);
    return paths.size() > MAX_PATHS ? paths.subList(0, MAX_PATHS) : paths;
  }

  /** The level that a facet is read from; null if its value is sure. */
  @Nullable ForkLevel unsureSource(Facet facet) {
    return scope.view(facet.step) == null ? levels.get(facet.step - turn) : null;
  }

  /** The odds that the first guess at a facet is wrong, on its step's likeliest fork. */
  double missOdds(ForkLevel source, Facet facet) {
    Prospect likeliest =
        source.forks.isEmpty()
            ? guesser.evaluations(facet.step).unforeseen
            : source.forks.getFirst().prospect();
    return 1 - guesser.firstOdds(likeliest, facet);
  }

  /** The forks that have no result, and that may be called now. In the order of their steps. */
  List<Candidate> candidates() {
    var candidates = new ArrayList<Candidate>();
    for (ForkLevel level : levels) {
      for (Fork fork : level.links.early ? level.forks : List.<Fork>of()) {
        Premises premises = fork.prospect().view() == null ? pastBarriers(level, fork) : null;
        if (premises != null && (premises.isSure() || !guessesMarkedArgument(level.step))) {
          candidates.add(new Candidate(level, fork, premises, fork.prospect().calls(outlook)));
        }
      }
    }
    return candidates;
  }

  /** A fork's premises, and that each barrier before it is skipped; null if one will not be. */
  private @Nullable Premises pastBarriers(ForkLevel level, Fork fork) {
    Premises premises = fork.premises();
    for (int barrier : level.links.barriers) {
      if (barrier >= turn && premises != null && !real.isSkipped(barrier)) {
        Premises skipped = levels.get(barrier - turn).skipped;
        premises = skipped == null ? null : premises.and(skipped);
      }
    }
    return premises;
  }

  private boolean guessesMarkedArgument(Step step) {
    Tool tool = outlook.tool(step);
    for (Use use : tool.neverGuessArgs().isEmpty() ? List.<Use>of() : step.uses()) {
      if (use.feedsMarkedArgument(tool) && scope.view(use.step()) == null) {
        return true;
      }
    }
    return false;
  }
}
