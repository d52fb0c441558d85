package dev.forkline.runbook.scope;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.layout.Block;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a block reads as: its output or its rounds, or null if it was skipped. */
final class BlockValue extends Formula {
  private final Block block;
  private final @Nullable Formula condition;
  private final Formula whole;

  BlockValue(Block block, @Nullable Formula condition, Formula whole) {
    this(block, condition, whole, whole);
  }

  private BlockValue(Block block, @Nullable Formula condition, Formula whole, Formula wanted) {
    super(List.of(wanted), Stream.ofNullable(condition).toList());
    this.block = block;
    this.condition = condition;
    this.whole = whole;
  }

  @Override
  public JsonNode valueIn(ScopeBindings bindings) {
    boolean hasValue =
        bindings.unknownIsNull()
            ? isShownToNotices(bindings)
            : bindings.workings().ignoresGuards || holds(condition, bindings);
    return hasValue ? parts.getFirst().valueIn(bindings) : NullNode.getInstance();
  }

  /** They see the rounds so far, and only an output that the workflow has got past. */
  private boolean isShownToNotices(ScopeBindings bindings) {
    Scope scope = bindings.scope();
    if (scope.view(block.repeats() ? block.first : block.end() - 1) == null
        || !holds(condition, bindings)) {
      return false;
    }
    if (block.repeats()
        || (block.end() < scope.outline().ids().size() && scope.view(block.end()) != null)) {
      return true;
    }
    try {
      var _ = whole.valueIn(bindings);
      return !bindings.local().path("step").asText().startsWith(block.id + ".");
    } catch (ExpressionException _) {
      return false;
    }
  }

  @Override
  Formula narrowed(Selection route) {
    return new BlockValue(block, condition, whole, whole.along(route));
  }
}
