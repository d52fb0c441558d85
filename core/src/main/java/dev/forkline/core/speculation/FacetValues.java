package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.core.predictor.Clue;
import dev.forkline.runbook.scope.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the meanings that facets have in one workflow, so that a plan compares only integers.
 * Each keeps a view that stands for it until its step is confirmed.
 */
final class FacetValues {
  /** What one value says about another of the same step. */
  enum Relation {
    AGREEING,
    CONTRARY,
    UNRELATED
  }

  /** No value has this number. Those of skipped steps are below it, and need no room. */
  private static final int NONE = 0;

  private record Value(int hash, JsonNode meaning, JsonNode view, int earlier) {}

  private final List<@Nullable Value> values = new ArrayList<>();

  // By facet.
  private final int[] latest;
  private final int[] real;
  private final @Nullable Clue[] realClues;

  FacetValues(int facets) {
    values.add(null);
    latest = new int[facets];
    real = new int[facets];
    realClues = new @Nullable Clue[facets];
  }

  /** The value of a facet whose step has no output. */
  static int skipped(Facet facet) {
    return ~facet.id;
  }

  /** The value that a view of its step has for a facet. */
  int of(Facet facet, JsonNode view, Scope scope) {
    if (view.isNull()) {
      return skipped(facet);
    }
    JsonNode meaning = facet.meaning(scope, view);
    int hash = meaning.hashCode();
    for (int known = latest[facet.id]; known != NONE; known = get(known).earlier()) {
      if (get(known).hash() == hash && get(known).meaning().equals(meaning)) {
        return known;
      }
    }
    values.add(new Value(hash, meaning, view, latest[facet.id]));
    latest[facet.id] = values.size() - 1;
    return latest[facet.id];
  }

  /** The value of its step's sure view, which {@code scope} holds. */
  int real(Facet facet, Scope scope) {
    if (real[facet.id] == NONE) {
      real[facet.id] = of(facet, requireNonNull(scope.view(facet.step)), scope);
      realClues[facet.id] = Clue.of(facet.name, meaning(real[facet.id]));
    }
    return real[facet.id];
  }

  /** The same, as a clue to later outputs. */
  Clue realClue(Facet facet, Scope scope) {
    real(facet, scope);
    return requireNonNull(realClues[facet.id]);
  }

  JsonNode meaning(int value) {
    return value < NONE ? NullNode.getInstance() : get(value).meaning();
  }

  JsonNode view(int value) {
    return value < NONE ? NullNode.getInstance() : get(value).view();
  }

  /** For values of two facets of one step. */
  Relation relate(Facet facet, int value, Facet other, int otherValue) {
    if (facet.id == other.id) {
      return value == otherValue ? Relation.AGREEING : Relation.CONTRARY;
    }
    if (value < NONE || otherValue < NONE) {
      return value < NONE && otherValue < NONE ? Relation.AGREEING : Relation.CONTRARY;
    }
    return facet.compare(meaning(value), other, meaning(otherValue));
  }

  /** Its step is confirmed. Only the real value's number and clue are needed from now on. */
  void retire(Facet facet) {
    while (latest[facet.id] != NONE) {
      latest[facet.id] = requireNonNull(values.set(latest[facet.id], null)).earlier();
    }
  }

  /** A result that was taken for real has been replaced. */
  void forgetReal() {
    Arrays.fill(real, NONE);
  }

  private Value get(int value) {
    return requireNonNull(values.get(value));
  }
}
