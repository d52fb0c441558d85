package dev.forkline.runbook.scope;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.layout.Inputs;
import java.util.Collection;
import java.util.List;

/** The {@code input} of an included runbook that declares its inputs, or one member of it. */
final class IncludedInput extends Formula {
  private final Inputs inputs;
  private final Collection<String> names;

  private IncludedInput(Inputs inputs, Collection<String> names, Formula args) {
    super(List.of(args), List.of());
    this.inputs = inputs;
    this.names = names;
  }

  static Formula of(Inputs inputs, Formula args) {
    return inputs.names().isEmpty() ? args : new IncludedInput(inputs, inputs.names(), args);
  }

  /** It checks each one again, since a read may start before the block's turn has checked all. */
  @Override
  public JsonNode valueIn(ScopeBindings bindings) {
    JsonNode args = parts.getFirst().valueIn(bindings);
    ObjectNode input = JsonNodeFactory.instance.objectNode();
    names.forEach(name -> input.set(name, inputs.valueOf(name, args)));
    return input;
  }

  @Override
  Formula narrowed(Selection route) {
    String name = route.key();
    return name == null || !names.contains(name)
        ? this
        : new IncludedInput(
            inputs,
            List.of(name),
            parts.getFirst().along(inputs.hasChoices(name) ? route.member() : route));
  }
}
