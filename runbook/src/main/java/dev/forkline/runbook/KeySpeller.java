package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Template;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Works out a step's shared keys in every dialect. Each has a budget of its own, so that only the
 * workflow's own can fail the step.
 */
final class KeySpeller {
  /** {@code items} has that dialect's counterpart of each of the step's own items. */
  private record Reading(ScopeBindings bindings, List<JsonNode> items) {}

  private final Template key;
  private final List<Reading> readings = new ArrayList<>();

  /** Without a {@code forEach}, {@code items} holds one value that nothing reads. */
  KeySpeller(Template key, @Nullable Template forEach, List<JsonNode> items, ScopeBindings own) {
    this.key = key;
    for (Dialect dialect : Dialect.values()) {
      if (dialect != own.dialect()) {
        var bindings = new ScopeBindings(own.scope().in(dialect), own.outline(), own.position());
        readings.add(
            new Reading(
                bindings, forEach == null ? items : counterparts(items, forEach, bindings)));
      }
    }
  }

  /** Only an item that one list has where the other lacks it can be the same one, spelt anew. */
  private static List<JsonNode> counterparts(
      List<JsonNode> own, Template forEach, ScopeBindings bindings) {
    List<JsonNode> theirs;
    try {
      theirs = forEach.render(bindings).valueStream().toList();
    } catch (ExpressionException e) {
      return own;
    }
    if (theirs.size() != own.size() || theirs.equals(own)) {
      return own;
    }
    Set<JsonNode> common =
        own.stream().filter(Set.copyOf(theirs)::contains).collect(Collectors.toSet());
    var paired = new ArrayList<>(own);
    for (int index = 0; index < own.size(); index++) {
      if (!common.contains(own.get(index)) && !common.contains(theirs.get(index))) {
        paired.set(index, theirs.get(index));
      }
    }
    return paired;
  }

  private String text(ScopeBindings bindings) {
    return Rendering.text("idempotency_key", key.render(bindings), Limits.MAX_SHARED_KEY_CHARS);
  }

  /** The call of the item that is bound. Only a failure in the workflow's own dialect is thrown. */
  Invocation keyed(Json args, ScopeBindings bindings) {
    String own = text(bindings);
    var respelt = new EnumMap<Dialect, String>(Dialect.class);
    for (Reading reading : readings) {
      String text = spell(reading, bindings.index());
      if (text != null && !text.equals(own)) {
        respelt.put(reading.bindings().dialect(), text);
      }
    }
    return new Invocation(args, own, Map.copyOf(respelt));
  }

  /** Null if a workflow of that dialect would fail there, and claim no key. */
  private @Nullable String spell(Reading reading, int index) {
    try {
      return text(reading.bindings().with(reading.items().get(index), index));
    } catch (ExpressionException e) {
      return null;
    }
  }
}
