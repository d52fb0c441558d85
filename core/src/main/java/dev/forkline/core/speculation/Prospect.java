package dev.forkline.core.speculation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.core.predictor.Clue;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.Glimpse;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Invocation;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One set of arguments that a step may be called with, and what is known of the output. */
final class Prospect {
  /** How many values it can hold for one facet. */
  static final int MAX_CHANCES = 5;

  // A facet's part of the chances. Each value is followed by the bits of its odds.
  private static final int STALE_AT = 0;
  private static final int COUNT = 1;
  private static final int VALUES = 2;
  private static final int PART = VALUES + 2 * MAX_CHANCES;
  private static final int[] NO_CHANCES = {};

  /** A reply of this class of age had this value, to which the predictor gave these odds. */
  record Witness(Facet facet, int value, double odds, int age, @Nullable Witness earlier) {}

  final Step step;
  final int number;

  /** The prospect of the same step that was made before it. */
  final @Nullable Prospect earlier;

  /** Null stands for any arguments that no fork has foreseen. */
  final Demand.@Nullable Calls demand;

  /** Null if they are not foreseen, or nothing is asked of the output. */
  final @Nullable List<Clue> arguments;

  final int itemCount;

  /** A refuted job is dropped before its step is confirmed, and is waste all the same. */
  int callsWhenRefuted;

  /** Whether {@link Refutations} follow it. */
  boolean isWatched;

  /** The latest replies to its call that have yet to be scored. */
  @Nullable Witness witness;

  @Nullable Sighting sighting;

  /** Once the guard has refused one, no guess waits for the next until that has left. */
  boolean wasRefusedHint;

  /** The values that last led to it. They are kept only for its step's hint. */
  @Nullable Scope assumed;

  private final int offers;
  private final int argsHash;
  private @Nullable JsonNode view;
  private int[] chances = NO_CHANCES;

  /** Whether those chances are guesses, and not what its real output means. */
  private boolean guessed;

  /** Most prospects never get a call, and are not looked up again. */
  private boolean mayBeCalled;

  Prospect(
      GuessableFacets.Links links,
      int number,
      @Nullable Prospect earlier,
      Demand.@Nullable Calls demand,
      @Nullable List<Clue> arguments) {
    step = links.step;
    offers = links.offers.length;
    this.number = number;
    this.earlier = earlier;
    this.demand = demand;
    this.arguments = arguments;
    itemCount = items().size();
    argsHash = demand == null ? 0 : demand.args().hashCode();
    mayBeCalled = demand != null;
  }

  boolean has(Json args) {
    return argsHash == args.hashCode() && demand != null && demand.args().equals(args);
  }

  /** The real output, once the calls have ended. */
  @Nullable JsonNode view() {
    return view;
  }

  /** Whether its output is unknown, and no scout or hint of it is wholly on its way. */
  boolean lacksSighting() {
    return view == null
        && itemCount > 0
        && (sighting == null || (!sighting.hasEnded() && sighting.started() < itemCount));
  }

  /** The kind of its sighting, while that is on its way and still of use. */
  @Nullable Glimpse awaited() {
    if (view != null || sighting == null || sighting.hasEnded()) {
      return null;
    }
    return (wasRefusedHint && sighting.started() == 0) ? null : sighting.kind;
  }

  /** A real result replaces the guesses at once, though its own arguments may yet be refuted. */
  void lookForResult(Outlook outlook, Scope scope) {
    if (view != null || !mayBeCalled || demand == null) {
      return;
    }
    Result result = Result.of(outlook, step, demand, scope);
    mayBeCalled = result.asked();
    view = result.failed() ? failure() : result.view();
  }

  private JsonNode failure() {
    return step.continuesOnError() ? NullNode.getInstance() : MissingNode.getInstance();
  }

  /** Whether it holds a facet's values, and they are still good now that so many steps are sure. */
  boolean knows(Facet facet, int sureSteps) {
    return chances.length > 0 && sureSteps < chances[facet.rank * PART + STALE_AT];
  }

  /** Empties a facet's list of values. The new one is good until so many steps are sure. */
  void beginChances(Facet facet, int staleAt) {
    chances = chances.length > 0 ? chances : new int[offers * PART];
    chances[facet.rank * PART + STALE_AT] = staleAt;
    chances[facet.rank * PART + COUNT] = 0;
    guessed = view == null;
  }

  /** Adds a value, with its odds if the step is called like this. */
  void addChance(Facet facet, int value, double odds) {
    int at = placeOf(facet, chances[facet.rank * PART + COUNT]++);
    chances[at] = value;
    chances[at + 1] = Float.floatToRawIntBits((float) odds);
  }

  /** A value's odds, which are 0 if it is not among the chances. */
  double oddsOf(Facet facet, int value) {
    double odds = 0;
    for (int rank = 0; rank < chanceCount(facet); rank++) {
      odds += value(facet, rank) == value ? odds(facet, rank) : 0;
    }
    return odds;
  }

  /** Gives one value a share of all the odds, and keeps the likeliest {@code width} values. */
  void favour(Facet facet, int value, double share, int width) {
    int count = chanceCount(facet);
    double favoured = share + (1 - share) * oddsOf(facet, value);
    int[] old = Arrays.copyOfRange(chances, placeOf(facet, 0), placeOf(facet, count));
    chances[facet.rank * PART + COUNT] = 0;
    boolean placed = false;
    for (int rank = 0; chanceCount(facet) < width && (rank < count || !placed); ) {
      double odds = rank < count ? (1 - share) * Float.intBitsToFloat(old[2 * rank + 1]) : 0;
      if (!placed && favoured >= odds) {
        addChance(facet, value, favoured);
        placed = true;
      } else {
        if (old[2 * rank] != value) {
          addChance(facet, old[2 * rank], odds);
        }
        rank++;
      }
    }
  }

  int chanceCount(Facet facet) {
    return chances[facet.rank * PART + COUNT];
  }

  int value(Facet facet, int rank) {
    return chances[placeOf(facet, rank)];
  }

  double odds(Facet facet, int rank) {
    return Float.intBitsToFloat(chances[placeOf(facet, rank) + 1]);
  }

  private static int placeOf(Facet facet, int rank) {
    return facet.rank * PART + VALUES + 2 * rank;
  }

  boolean holdsGuesses() {
    return guessed;
  }

  void forgetGuesses() {
    Arrays.fill(chances, 0);
    guessed = false;
  }

  void expectCalls() {
    mayBeCalled = true;
  }

  List<Invocation> items() {
    return demand == null ? List.of() : demand.items();
  }

  List<Version> versions(Outlook outlook) {
    return outlook.versions(step, items());
  }

  /** Those of its calls that are open or have a result. */
  List<Outlook.Call> calls(Outlook outlook) {
    if (!mayBeCalled) {
      return List.of();
    }
    if (itemCount == 1) {
      Outlook.Call call = outlook.call(step, items().getFirst().args());
      return call != null && hasStarted(call) ? List.of(call) : List.of();
    }
    return versions(outlook).stream()
        .map(outlook::call)
        .filter(call -> call != null && hasStarted(call))
        .toList();
  }

  private static boolean hasStarted(Outlook.Call call) {
    return call.output() != null || call.open() > 0;
  }
}
