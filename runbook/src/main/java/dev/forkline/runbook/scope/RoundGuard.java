package dev.forkline.runbook.scope;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.layout.StepList;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Whether one round of a {@code repeat} with a {@code while} runs. */
final class RoundGuard extends Formula {
  private final StepList round;
  private final Formula test;
  private final @Nullable RoundGuard previous;

  /** Whether the block is reached and not skipped. */
  private final @Nullable Formula ofBlock;

  private RoundGuard(
      StepList round,
      Formula test,
      @Nullable RoundGuard previous,
      @Nullable Formula ofBlock,
      List<Formula> needed) {
    super(needed, List.of());
    this.round = round;
    this.test = test;
    this.previous = previous;
    this.ofBlock = ofBlock;
    if (previous != null) {
      depth = Math.max(depth, previous.depth);
      given.addAll(previous.given);
    }
  }

  /**
   * If its test reads a step that the round before always has, that step's output also tells
   * whether that round ran. So a guess at it is enough, and none is needed at earlier rounds.
   */
  static RoundGuard of(
      StepList round,
      Formula test,
      @Nullable RoundGuard previous,
      @Nullable Formula ofBlock,
      boolean testShowsPrevious) {
    Formula before = previous == null ? ofBlock : testShowsPrevious ? null : previous;
    return new RoundGuard(
        round, test, previous, ofBlock, before == null ? List.of(test) : List.of(before, test));
  }

  /** The one among a step's guards, if any. Those of includes inside its round come after it. */
  static @Nullable RoundGuard in(@Nullable Formula guard) {
    return guard instanceof Formula.Both
        ? in(guard.parts.getFirst())
        : guard instanceof RoundGuard round ? round : null;
  }

  Formula test() {
    return test;
  }

  @Override
  public Iterable<Formula> sources() {
    return previous == null ? parts : List.of(previous, test);
  }

  @Override
  public JsonNode valueIn(ScopeBindings bindings) {
    var untold = new ArrayDeque<Formula>();
    for (RoundGuard at = this; at != null; at = at.previous) {
      Boolean ran = at.isShownToRun(bindings.scope());
      if (ran != null) {
        return BooleanNode.valueOf(ran && allHold(untold, bindings));
      }
      untold.push(at.test);
    }
    if (ofBlock != null) {
      untold.push(ofBlock);
    }
    return BooleanNode.valueOf(allHold(untold, bindings));
  }

  /** Null if the outputs do not tell. */
  @Nullable Boolean isShownToRun(Scope scope) {
    return scope.tellsOfRunning(round.first, end());
  }

  private boolean hasASkippedStep(Scope scope) {
    return IntStream.range(round.first, end()).anyMatch(step -> scope.view(step) != null);
  }

  private int end() {
    return round.first + requireNonNull(round.owner).stepsPerList();
  }

  private boolean allHold(Collection<Formula> tests, ScopeBindings bindings) {
    for (Formula each : tests) {
      try {
        if (!holds(each, bindings)) {
          return false;
        }
      } catch (ExpressionException e) {
        boolean isOwn = previous == null || each.equals(test);
        if ((isOwn && !hasASkippedStep(bindings.scope()))
            || bindings.budget().isSpent()
            || WorkRation.hasRunOutHere()) {
          throw e;
        }
        // It or an earlier round fails the workflow, or is guessed not to run. No turn gets here.
        return false;
      }
    }
    return true;
  }
}
