package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.runbook.Invocation.FormerKey;
import dev.forkline.runbook.expression.Budget;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Template;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For a workflow from before an upgrade, infers what later workflows may make of its shared key,
 * since their items and their tools' outputs are others. Such a key too is only ever asked about.
 */
final class LaterKeys {
  /** The values that a later workflow may have, and the list that it would make of them. */
  private record Reading(ScopeBindings bindings, JsonNode items) {}

  private final Template key;
  private final List<Reading> readings = new ArrayList<>();

  /** Without a {@code for_each}, its items are a missing node. */
  LaterKeys(Template key, @Nullable Template forEach, JsonNode items, ScopeBindings own) {
    this.key = key;
    var budget = new Budget();
    for (Scope scope : laterScopes(own)) {
      var later =
          new ScopeBindings(scope, own.outline(), own.position(), false, own.local(), 0, budget);
      JsonNode list = forEach == null ? items : FormerKeys.listOf(forEach, later);
      // Only lists of one length pair by place. Otherwise an item stays as it is.
      boolean pairs = list.isArray() && list.size() == items.size();
      readings.add(new Reading(later, pairs ? list : MissingNode.getInstance()));
    }
  }

  private static List<Scope> laterScopes(ScopeBindings own) {
    Scope scope = own.scope();
    try {
      return scope.dialect() == Dialect.ORIGINAL
          ? FormerOutputs.after(scope.runbook().steps().get(own.position()), scope)
          : List.of();
    } catch (ExpressionException e) {
      return List.of(); // Its ration has run out, so nothing of this is used.
    }
  }

  /** Those of the item that is bound. Each is only a candidate, so it needs equal arguments. */
  Stream<FormerKey> of(ScopeBindings item) {
    return readings.stream()
        .map(it -> KeySpeller.spell(key, counterpart(item, it)))
        .filter(Objects::nonNull)
        .distinct()
        .map(it -> new FormerKey(it, true));
  }

  private static ScopeBindings counterpart(ScopeBindings item, Reading later) {
    JsonNode value = later.items().isArray() ? later.items().path(item.index()) : item.local();
    return later.bindings().with(value, item.index());
  }
}
