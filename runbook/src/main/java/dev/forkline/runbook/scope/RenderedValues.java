package dev.forkline.runbook.scope;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.expression.ExpressionException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Rendered} values that one evaluation has worked out, so that each is worked out once.
 */
final class RenderedValues {
  /** Past this depth, what a value needs is worked out first, which takes no stack. */
  private static final int MAX_NESTED = 8;

  private record Worked(@Nullable JsonNode value, @Nullable ExpressionException failure) {}

  private final Map<Formula, Worked> known = new HashMap<>();

  /** Whether every block is taken to run, as for a question about one output alone. */
  final boolean ignoresGuards;

  /** Set if these are values for a shared key, which are kept apart since more of them fail. */
  private final @Nullable RenderedValues outsideKey;

  private @Nullable RenderedValues forKey;

  RenderedValues(boolean ignoresGuards) {
    this(ignoresGuards, null);
  }

  private RenderedValues(boolean ignoresGuards, @Nullable RenderedValues outsideKey) {
    this.ignoresGuards = ignoresGuards;
    this.outsideKey = outsideKey;
  }

  boolean areForKey() {
    return outsideKey != null;
  }

  RenderedValues forKey() {
    if (forKey == null) {
      forKey = areForKey() ? this : new RenderedValues(ignoresGuards, this);
    }
    return forKey;
  }

  RenderedValues outsideKey() {
    return outsideKey == null ? this : outsideKey;
  }

  JsonNode valueOf(Rendered formula, ScopeBindings bindings) {
    if (!known.containsKey(formula)) {
      (formula.depth > MAX_NESTED ? withSources(formula) : List.of(formula))
          .forEach(each -> work(each, bindings));
    }
    Worked worked = requireNonNull(known.get(formula));
    if (worked.failure() != null) {
      throw worked.failure();
    }
    return requireNonNull(worked.value());
  }

  private List<Rendered> withSources(Rendered formula) {
    return formula.closure(it -> known.containsKey(it) ? List.of() : it.sources()).stream()
        .filter(it -> it instanceof Rendered && !known.containsKey(it))
        .map(Rendered.class::cast)
        .sorted(Comparator.comparingInt(it -> it.depth))
        .toList();
  }

  private void work(Rendered formula, ScopeBindings bindings) {
    try {
      known.put(formula, new Worked(formula.render(bindings), null));
    } catch (ExpressionException e) {
      known.put(formula, new Worked(null, e));
    }
  }
}
