package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.NotGiven;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a workflow must work out for a block as it passes from one step to the next. */
sealed interface Border {
  Block block();

  /** Null if the next step's turn may begin. It may throw an {@link ExpressionException}. */
  @Nullable Demand cross(ScopeBindings bindings);

  /** The same for all the borders of one place, and it never throws. */
  static @Nullable Demand crossAll(List<Border> borders, Supplier<ScopeBindings> bindings) {
    for (Border border : borders) {
      try {
        Demand instead = border.cross(bindings.get());
        if (instead != null) {
          return instead;
        }
      } catch (ExpressionException e) {
        return new Demand.BlockFails(border.block().id, e.getMessage());
      }
    }
    return null;
  }

  /** Its {@code if} or a {@code while}. The guard is the first to evaluate it. */
  record Test(Block block, Rendered condition, Formula guard) implements Border {
    @Override
    public @Nullable Demand cross(ScopeBindings bindings) {
      var _ = guard.valueIn(bindings);
      return null;
    }
  }

  record RoundStart(Block block, Formula guard) implements Border {
    @Override
    public @Nullable Demand cross(ScopeBindings bindings) {
      return Formula.holds(guard, bindings) ? null : new Demand.Pass(block.end);
    }
  }

  /** The start of an included runbook, whose inputs must fit even if no step reads them. */
  record Entrance(Block block, @Nullable Formula guard, Rendered args) implements Border {
    @Override
    public @Nullable Demand cross(ScopeBindings bindings) {
      if (Formula.holds(guard, bindings)) {
        check(args.valueIn(bindings));
      }
      return null;
    }

    Inputs inputs() {
      return block.lists.getFirst().inputs;
    }

    void check(JsonNode given) {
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
    public @Nullable Demand cross(ScopeBindings bindings) {
      try {
        var _ = Formula.holds(guard, bindings) ? output.valueIn(bindings) : null;
        return null;
      } catch (ExpressionException e) {
        throw new ExpressionException("its output: " + e.getMessage());
      }
    }
  }
}
