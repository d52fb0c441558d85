package dev.forkline.runbook.expression;

import dev.forkline.runbook.Limits;

/**
 * The work that is left to one evaluation of a step, which runs on a shard's only thread.
 *
 * <p>All of the step's expressions and items draw on it. Work is counted and not timed, so every
 * node gets the same answer.
 */
public final class Budget {
  private long left = Limits.MAX_EXPRESSION_COST;

  void spend(long cost) {
    left -= cost;
    checkSolvent();
  }

  public boolean isSpent() {
    return left < 0;
  }

  void checkSolvent() {
    if (isSpent()) {
      throw new ExpressionException("it needs more work than one step may do");
    }
  }
}
