package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Scope;
import dev.forkline.runbook.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Remembers what one step's expressions gave in one workflow, so that each runs once a value. */
final class Evaluations {
  private final Step step;
  private final List<FacetValue> values = new ArrayList<>(0);
  private final List<Prospect> prospects = new ArrayList<>(0);

  // Most steps of a live workflow are long past or far ahead, so these are made when first used.
  private @Nullable Map<Facet, FacetValue> real;
  private @Nullable Map<List<FacetValue>, Optional<Boolean>> skips;
  private @Nullable Map<List<FacetValue>, Optional<Prospect>> calls;
  private @Nullable Prospect whenSkipped;

  /** The step as it would be called on a path that no fork has foreseen. */
  final Prospect unforeseen;

  Evaluations(Step step) {
    this.step = step;
    unforeseen = new Prospect(step, null);
  }

  Prospect whenSkipped() {
    whenSkipped = requireNonNullElseGet(whenSkipped, () -> Prospect.skipped(step));
    return whenSkipped;
  }

  /** The value that one of this step's views has for a facet. */
  FacetValue value(Facet facet, JsonNode view, Scope scope) {
    JsonNode meaning = facet.meaning(scope, view);
    for (FacetValue value : values) {
      if (value.facet.equals(facet)
          && value.view.isNull() == view.isNull()
          && value.meaning.equals(meaning)) {
        return value;
      }
    }
    values.add(new FacetValue(facet, meaning, view));
    return values.getLast();
  }

  /** The value of this step's sure view, which {@code scope} holds. */
  FacetValue realValue(Facet facet, Scope scope) {
    real = made(real);
    return real.computeIfAbsent(
        facet, _ -> value(facet, requireNonNull(scope.view(facet.step)), scope));
  }

  /** Whether these values make its condition false; null if they make it fail. */
  @Nullable Boolean skipped(List<FacetValue> read, Scope scope) {
    skips = made(skips);
    return skips
        .computeIfAbsent(read, _ -> Optional.ofNullable(step.skipped(assume(read, scope))))
        .orElse(null);
  }

  /** The calls that these values lead to; null if none. Paths that rejoin get the same object. */
  @Nullable Prospect prospect(List<FacetValue> read, Scope scope) {
    calls = made(calls);
    return calls
        .computeIfAbsent(
            read,
            _ ->
                step.evaluate(assume(read, scope)) instanceof Demand.Calls demand
                    ? Optional.of(prospect(demand))
                    : Optional.empty())
        .orElse(null);
  }

  private Prospect prospect(Demand.Calls demand) {
    for (Prospect prospect : prospects) {
      if (demand.equals(prospect.demand)) {
        return prospect;
      }
    }
    prospects.add(new Prospect(step, demand));
    return prospects.getLast();
  }

  /** The forks that have a real result, other than from these calls. */
  List<Prospect> answeredBesides(List<Outlook.Call> used, Outlook outlook, Scope scope) {
    var answered = new ArrayList<Prospect>(0);
    for (Prospect prospect : prospects) {
      if (!used.containsAll(prospect.calls(outlook))) {
        prospect.lookForResult(outlook, scope);
        if (prospect.view() != null && prospect.view().isContainerNode()) {
          answered.add(prospect);
        }
      }
    }
    return answered;
  }

  /** The fork that makes these calls; else the one for the calls that none has foreseen. */
  Prospect calledWith(@Nullable Json args) {
    for (Prospect prospect : prospects) {
      if (prospect.demand != null && prospect.demand.args().equals(args)) {
        return prospect;
      }
    }
    return unforeseen;
  }

  /** Drops the forks of a step that is confirmed, or will never be, and counts the wasted calls. */
  int retire(Outlook outlook, List<Outlook.Call> used) {
    int refuted = 0;
    for (Prospect prospect : prospects) {
      List<Outlook.Call> made = prospect.calls(outlook);
      refuted += made.isEmpty() ? prospect.callsWhenRefuted : 0;
      for (Outlook.Call call : made) {
        refuted += used.contains(call) || call.isFree() ? 0 : 1;
      }
    }
    prospects.clear();
    values.clear();
    unforeseen.takeGuesses();
    calls = null;
    skips = null;
    return refuted;
  }

  private static <K, V> Map<K, V> made(@Nullable Map<K, V> map) {
    return map != null ? map : new HashMap<>(2);
  }

  private static Scope assume(List<FacetValue> values, Scope real) {
    Scope scope = real;
    for (FacetValue value : values) {
      scope = scope.with(value.facet.step, value.view);
    }
    return scope;
  }
}
