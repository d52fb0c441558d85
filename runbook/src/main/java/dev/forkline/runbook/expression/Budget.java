package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.json.TreePacker;
import dev.forkline.runbook.json.TreeSize;
import org.jspecify.annotations.Nullable;

/**
 * The work that is left to one evaluation of a step.
 *
 * <p>All of the step's expressions and items draw on it. Work is counted and not timed, so every
 * node gets the same answer.
 */
public final class Budget {
  /** The account of the evaluation in progress. CEL hands a function nothing but its operands. */
  static final ScopedValue<Budget> CURRENT = ScopedValue.newInstance();

  /** What a unit of work, or of a tree that is held, can keep on the heap at most. */
  private static final long HEAP_PER_UNIT = 4;

  /** Two bytes, in each of the copies that a function makes, or an error that quotes the text. */
  private static final long HEAP_PER_CHAR = 14;

  private static final long HEAP_PER_UNPACKED_ITEM = 120;

  private long left = Limits.MAX_EXPRESSION_COST;
  private int treesLeft = (int) Limits.MAX_EXPRESSION_COST;
  private final @Nullable WorkRation ration = WorkRation.current();
  private final EvaluationRoom.@Nullable Claim room =
      ration == null ? EvaluationRoom.current() : null;

  void spend(long cost) {
    spendOnSearch(cost);
    takeRoom(cost);
  }

  /** For work that builds nothing. */
  void spendOnSearch(long cost) {
    left -= cost;
    checkSolvent();
    if (ration != null) {
      ration.spend(cost);
    }
  }

  private void takeRoom(long units) {
    if (room != null) {
      room.take(units * HEAP_PER_UNIT);
    }
  }

  /** For work that asks {@link #isSpent} by itself. */
  public void spendQuietly(long cost) {
    left -= cost;
    if (ration != null) {
      ration.spend(cost);
    }
  }

  /** Spends it only if it has so much. */
  boolean trySpending(long cost) {
    if (cost > left) {
      return false;
    }
    spend(cost);
    return true;
  }

  /** Takes room for a value that will be charged at least this, or fails as it would afterwards. */
  void foresee(long cost) {
    if (cost > left) {
      spend(cost);
    }
    if (room != null) {
      room.build(cost * HEAP_PER_UNIT);
    }
  }

  /** The same for a text of this length. */
  void foreseeText(long length) {
    foresee(length);
    handleText(length);
  }

  /** Takes room for the copies of a text that is longer than any output. */
  void handleText(long length) {
    if (length > Limits.MAX_OUTPUT_BYTES && room != null) {
      room.buildIfPossible(length * HEAP_PER_CHAR);
    }
  }

  /** Takes room for a function that makes an object of each of a list's items. */
  void unpack(long items) {
    if (room != null) {
      room.buildIfPossible(items * HEAP_PER_UNPACKED_ITEM);
    }
  }

  /** For work between expressions. */
  void spendOnText(long length) {
    left -= length;
    checkSolvent();
    WorkRation.spendHere(length);
    takeRoom(length);
  }

  /** Notes a value that an expression reads. */
  public JsonNode read(JsonNode value) {
    if (ration != null) {
      ration.spendOn(value);
    }
    return value;
  }

  /**
   * Notes a tree that is read, and stays in memory until the evaluation ends. So many would pass
   * the budget or a limit of size anyway, but only after they had filled the heap.
   */
  public JsonNode hold(JsonNode tree) {
    int before = treesLeft;
    treesLeft = TreeSize.roomAfter(read(tree), treesLeft);
    if (treesLeft < 0) {
      left = -1;
      checkSolvent();
    }
    takeRoom(before - treesLeft);
    return TreePacker.detached(tree);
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
