package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Template;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Works out a step's shared keys in every dialect. Each has a budget of its own, so that only the
 * workflow's own can fail the step.
 */
final class KeySpeller {
  private final Template key;
  private final Map<Dialect, ScopeBindings> readings = new EnumMap<>(Dialect.class);
  private final FormerKeys former;

  KeySpeller(Template key, @Nullable Template forEach, JsonNode items, ScopeBindings own) {
    this.key = key;
    former = new FormerKeys(key, forEach, items, own);
    for (Dialect dialect : Dialect.values()) {
      readings.put(
          dialect, new ScopeBindings(own.scope().in(dialect), own.outline(), own.position()));
    }
  }

  /** The call of the item that is bound. Only a failure in the workflow's own dialect is thrown. */
  Invocation keyed(Json args, ScopeBindings item) {
    String own = Rendering.sharedKey(key, item);
    var respelt = new EnumMap<Dialect, String>(Dialect.class);
    for (Dialect dialect : Dialect.values()) {
      String text = dialect == item.dialect() ? own : spell(key, in(dialect, item));
      if (text != null && !text.equals(own)) {
        respelt.put(dialect, text);
      }
    }
    boolean revised =
        !respelt
            .getOrDefault(Dialect.ORIGINAL, own)
            .equals(respelt.getOrDefault(Dialect.REVISED, own));
    boolean coarser = revised && !key.expressions().stream().allMatch(it -> isFaithful(it, item));
    var call = new Invocation(args, own, Map.copyOf(respelt), coarser, List.of());
    return call.withInferred(former.of(item, call));
  }

  private ScopeBindings in(Dialect dialect, ScopeBindings item) {
    return Objects.requireNonNull(readings.get(dialect)).with(item.local(), item.index());
  }

  private static String text(Template key, ScopeBindings bindings) {
    return Rendering.text("idempotency_key", key.render(bindings), Limits.MAX_SHARED_KEY_CHARS);
  }

  /** Null if a workflow of that dialect would fail there, and claim no key. */
  static @Nullable String spell(Template key, ScopeBindings bindings) {
    try {
      return text(key, bindings);
    } catch (ExpressionException e) {
      return null;
    }
  }

  /** Only an equal value tells the revised one: a null may have stood for any fallback. */
  private boolean isFaithful(Expression part, ScopeBindings item) {
    try {
      return part.evaluate(in(Dialect.ORIGINAL, item))
          .equals(part.evaluate(in(Dialect.REVISED, item)));
    } catch (ExpressionException e) {
      return false;
    }
  }
}
