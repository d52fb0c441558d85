package dev.forkline.runbook.scope;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.document.Rendering;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.NotGiven;
import dev.forkline.runbook.layout.Block;
import dev.forkline.runbook.layout.Inputs;
import dev.forkline.runbook.layout.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** What a workflow must work out for a block as it passes from one step to the next. */
public sealed interface Border {
  Block block();

  /** False if the rest of its block is passed over. It may throw an {@link ExpressionException}. */
  boolean cross(ScopeBindings bindings);

  /** Its {@code if} or a {@code while}. The guard is the first to evaluate it. */
  record Test(Block block, Rendered condition, Formula guard) implements Border {
    @Override
    public boolean cross(ScopeBindings bindings) {
      var _ = guard.valueIn(bindings);
      return true;
    }
  }

  record RoundStart(Block block, Formula guard) implements Border {
    @Override
    public boolean cross(ScopeBindings bindings) {
      return Formula.holds(guard, bindings);
    }
  }

  /** The start of an included runbook, whose inputs must fit even if no step reads them. */
  record Entrance(Block block, @Nullable Formula guard, Rendered args) implements Border {
    @Override
    public boolean cross(ScopeBindings bindings) {
      if (Formula.holds(guard, bindings)) {
        check(args.valueIn(bindings));
      }
      return true;
    }

    public Inputs inputs() {
      return block.lists.getFirst().inputs;
    }

    public void check(JsonNode given) {
      if (!given.isObject()) {
        throw Rendering.wrongKind("args", "an object", given);
      }
      ObjectNode input = JsonNodeFactory.instance.objectNode();
      given
          .propertyStream()
          .filter(it -> !(it.getValue() instanceof NotGiven))
          .forEach(it -> input.set(it.getKey(), it.getValue()));
      try {
        var _ = inputs().apply(Json.inOrder(input, Limits.MAX_INPUT_BYTES), Dialect.REVISED, false);
      } catch (InvalidInputException e) {
        throw new ExpressionException(String.valueOf(e.getMessage()));
      } catch (IllegalArgumentException e) {
        throw new ExpressionException("\"args\" is " + e.getMessage());
      }
    }
  }

  /** The end of an included runbook, whose output must have a value even if no step reads it. */
  record Exit(Block block, @Nullable Formula guard, Rendered output) implements Border {
    @Override
    public boolean cross(ScopeBindings bindings) {
      try {
        var _ = Formula.holds(guard, bindings) ? output.valueIn(bindings) : null;
        return true;
      } catch (ExpressionException e) {
        throw new ExpressionException("its output: " + e.getMessage());
      }
    }
  }
}
