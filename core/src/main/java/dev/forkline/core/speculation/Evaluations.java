package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.predictor.Clue;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what one workflow's expressions gave, so that each runs once for a combination of
 * values. An outcome is one of the constants here, or the number of a {@link Prospect}.
 */
final class Evaluations {
  static final int UNKNOWN = -1;
  static final int SKIPS = -2;
  static final int RUNS = -3;
  private static final int FAILS = -4;

  private final GuessableFacets wiring;
  private final Memo outcomes = new Memo();
  private final List<@Nullable Prospect> prospects = new ArrayList<>();

  // By step.
  private final @Nullable Prospect[] latest;
  private final @Nullable Prospect[] unforeseen;

  Evaluations(GuessableFacets wiring) {
    this.wiring = wiring;
    latest = new @Nullable Prospect[wiring.stepCount()];
    unforeseen = new @Nullable Prospect[wiring.stepCount()];
  }

  int recall(long key) {
    return outcomes.get(key, UNKNOWN);
  }

  int testCondition(long key, Step step, Scope assumed) {
    Boolean skipped = step.skipped(assumed);
    int outcome = skipped == null ? FAILS : skipped ? SKIPS : RUNS;
    outcomes.put(key, outcome);
    return outcome;
  }

  /** Paths that lead to the same calls get the same prospect. Below 0 if there are no calls. */
  int findCalls(long key, GuessableFacets.Links links, Scope assumed) {
    var rendered = new @Nullable JsonNode[1];
    int outcome =
        links.step.evaluate(assumed, args -> rendered[0] = args) instanceof Demand.Calls demand
            ? prospect(links, demand, rendered[0]).number
            : FAILS;
    outcomes.put(key, outcome);
    if (outcome >= 0 && links.step.hint() != null) {
      prospect(outcome).assumed = assumed;
    }
    return outcome;
  }

  private Prospect prospect(
      GuessableFacets.Links links, Demand.Calls demand, @Nullable JsonNode rendered) {
    Json args = demand.args();
    for (Prospect known = latest[links.index]; known != null; known = known.earlier) {
      if (known.has(args) && demand.equals(known.demand)) {
        return known;
      }
    }
    List<Clue> clues = links.offers.length == 0 ? null : wiring.cluesOf(args, rendered);
    var made = new Prospect(links, prospects.size(), latest[links.index], demand, clues);
    prospects.add(made);
    latest[links.index] = made;
    return made;
  }

  Prospect prospect(int number) {
    return requireNonNull(prospects.get(number));
  }

  /** The first of a step's prospects, from which {@link Prospect#earlier} leads to the rest. */
  @Nullable Prospect latest(int step) {
    return latest[step];
  }

  /** The step as it would be called on a path that no fork has foreseen. */
  Prospect unforeseen(int step) {
    if (unforeseen[step] == null) {
      unforeseen[step] = new Prospect(wiring.of(step), UNKNOWN, null, null, null);
    }
    return requireNonNull(unforeseen[step]);
  }

  /** The fork that makes these calls; else the one for the calls that none has foreseen, if any. */
  @Nullable Prospect calledWith(int step, @Nullable Json args) {
    for (Prospect known = latest[step]; known != null && args != null; known = known.earlier) {
      if (known.has(args)) {
        return known;
      }
    }
    return unforeseen[step];
  }

  /** Drops the forks of a step that is confirmed, or will never be, and counts the wasted calls. */
  int retire(int step, Outlook outlook, List<Outlook.Call> used) {
    int refuted = 0;
    for (Prospect prospect = latest[step]; prospect != null; prospect = prospect.earlier) {
      List<Outlook.Call> made = prospect.calls(outlook);
      refuted += made.isEmpty() ? prospect.callsWhenRefuted : 0;
      for (int i = 0; i < made.size(); i++) {
        refuted += used.contains(made.get(i)) || made.get(i).isFree() ? 0 : 1;
      }
      prospects.set(prospect.number, null);
    }
    latest[step] = null;
    unforeseen[step] = null;
    return refuted;
  }

  void clear() {
    outcomes.clear();
    prospects.clear();
    Arrays.fill(latest, null);
    Arrays.fill(unforeseen, null);
  }
}
