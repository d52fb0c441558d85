package dev.forkline.core.speculation;

import dev.forkline.core.predictor.Clue;
import dev.forkline.core.predictor.Topic;
import dev.forkline.core.state.Glimpse;
import dev.forkline.runbook.model.MarkedValues;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.scope.Use;
import dev.forkline.runbook.tool.Tool;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the tools of a runbook, as they are defined now, allow to be guessed. Immutable. */
final class GuessingRules {
  // By facet.
  private final boolean[] guessable;
  private final boolean[] hintable;
  private final Topic[] topics;
  private final CallNames[] callNames;
  private final ReplyStickiness[] persistences;

  // By step.
  private final boolean[] hidesArguments;
  private final int[][] neverGuessedSources;
  private final List<Set<String>> pools;
  private final BitSet uncached = new BitSet();
  private final BitSet hinted = new BitSet();
  private final BitSet hintedOnGuesses = new BitSet();

  /** The digest of its tool, if it may be scouted. */
  private final @Nullable String[] scoutedTools;

  GuessingRules(Outlook outlook, GuessableFacets wiring, TrackRecord record) {
    List<Step> steps = outlook.runbook().steps();
    var marked = new MarkedValues(outlook::tool, steps);
    pools = PoolOrigins.of(outlook::tool, steps);
    guessable = new boolean[wiring.facetCount()];
    hintable = new boolean[guessable.length];
    topics = new Topic[guessable.length];
    callNames = new CallNames[guessable.length];
    persistences = new ReplyStickiness[guessable.length];
    hidesArguments = new boolean[steps.size()];
    for (int id = 0; id < guessable.length; id++) {
      Facet facet = wiring.facet(id);
      Step source = steps.get(facet.step);
      guessable[id] = facet.mayBeGuessed(source, marked);
      hintable[id] =
          guessable[id] && source.hint() != null && facet.mayBeGuessed(source.hint(), marked);
      topics[id] = facet.topicIn(pools.get(facet.step));
      callNames[id] =
          new CallNames(
              record.namespace,
              source,
              source.tool() == null ? "" : outlook.tool(source).digest(),
              pools.get(facet.step),
              facet.usage);
      persistences[id] = record.persistence(topics[id]);
      hidesArguments[facet.step] = marked.feed(source);
    }
    neverGuessedSources =
        steps.stream()
            .map(
                step ->
                    wiring.of(step.index()).early
                        ? neverGuessedSources(step, outlook.tool(step), marked)
                        : new int[0])
            .toArray(int[][]::new);
    scoutedTools = new @Nullable String[steps.size()];
    for (Step step : steps) {
      uncached.set(step.index(), wiring.of(step.index()).early && outlook.tool(step).isUncached());
      if (wiring.mayBeScouted(wiring.of(step.index()))
          && Ordering.mayStartEarly(outlook::tool, step)
          && !outlook.tool(step).isShared()) {
        scoutedTools[step.index()] = outlook.tool(step).digest();
      }
      if (step.hint() != null) {
        judgeHint(outlook, step.hint(), marked);
      }
    }
  }

  /** Its reply stands for its step's, so it must come from no pool that the step's does not. */
  private void judgeHint(Outlook outlook, Step hint, MarkedValues marked) {
    Tool tool = outlook.tool(hint);
    Set<String> allowed = pools.get(hint.index());
    hinted.set(
        hint.index(),
        Ordering.mayStartEarly(outlook::tool, hint)
            && (tool.pool() == null || allowed.contains(tool.pool()))
            && Arrays.stream(hint.dependencies())
                .mapToObj(pools::get)
                .allMatch(allowed::containsAll));
    hintedOnGuesses.set(hint.index(), neverGuessedSources(hint, tool, marked).length == 0);
  }

  boolean allowHint(int step) {
    return hinted.get(step);
  }

  /** Whether the arguments of a step's hint may rest on guesses. */
  boolean allowGuessedHint(int step) {
    return hintedOnGuesses.get(step);
  }

  boolean allowScout(GuessableFacets.Links read) {
    String tool = scoutedTools[read.index];
    return tool != null && (uncached.get(read.index) || read.caching.showsNone(tool));
  }

  boolean allowGlimpse(Facet facet, Glimpse kind) {
    return (kind == Glimpse.HINT ? hintable : guessable)[facet.id];
  }

  /** A marked value that a guessed call has fetched may be another's, though it is real. */
  private int[] neverGuessedSources(Step step, Tool tool, MarkedValues marked) {
    return step.uses().stream()
        .filter(
            use ->
                use.feedsMarkedArgument(tool) || marked.areSentBy(use) || crossesPools(use, tool))
        .mapToInt(Use::step)
        .distinct()
        .toArray();
  }

  private boolean crossesPools(Use use, Tool tool) {
    String pool = tool.pool();
    return pool != null && !use.inCondition() && !Set.of(pool).containsAll(pools.get(use.step()));
  }

  boolean allowGuess(Facet facet) {
    return guessable[facet.id];
  }

  Topic topic(Facet facet) {
    return topics[facet.id];
  }

  /** The name of a call among the {@link LatestReplies}. */
  long call(Facet facet, @Nullable List<Clue> arguments) {
    return arguments == null ? LatestReplies.NO_CALL : callNames[facet.id].of(arguments);
  }

  ReplyStickiness persistence(Facet facet) {
    return persistences[facet.id];
  }

  /** A guess may repeat its clues, so none comes from a pool that the step itself does not read. */
  boolean allowClue(Facet clue, Facet guessed) {
    Set<String> origins = pools.get(clue.step);
    return guessable[clue.id]
        && (origins.isEmpty() || pools.get(guessed.step).containsAll(origins));
  }

  /** Whether a step's output may hold a value from some pool. */
  boolean isFromAPool(int step) {
    return !pools.get(step).isEmpty();
  }

  /** Whether a marked value may be among a step's arguments. */
  boolean hideArguments(int step) {
    return hidesArguments[step];
  }

  /** Whether a step may be called on guesses, when only the outputs in this scope are sure. */
  boolean allowFork(int step, Scope sure) {
    for (int source : neverGuessedSources[step]) {
      if (sure.view(source) == null) {
        return false;
      }
    }
    return true;
  }

  /** If the barrier did run, a cache that has shown itself could answer the real read. */
  boolean allowGuessedSkip(Step barrier, GuessableFacets.Links read) {
    return barrier.isEnd() || uncached.get(read.index) || !read.caching.showsOne();
  }

  /** Whether a step may be called on a guess at this source. */
  boolean allowReading(int step, int source) {
    return Arrays.stream(neverGuessedSources[step]).noneMatch(it -> it == source);
  }

  boolean hasPoolsOf(GuessingRules other) {
    return equals(other) || pools.equals(other.pools);
  }
}
