package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How much work a thread may do at a stretch, in the units of a {@link Budget}. A budget is part of
 * a step's meaning, and a ration is not: what was worked out on one that ran out must be thrown
 * away, and worked out again where there is time.
 */
public final class WorkRation {
  /** An error, since CEL would swallow an exception and go on with its loop. */
  public static final class RanOut extends Error {
    private static final long serialVersionUID = 1;

    private RanOut() {
      super(null, null, false, false);
    }
  }

  /** What one item of a {@code for_each} costs beside its expressions: some ten microseconds. */
  public static final long ITEM = 4_096;

  private static final ScopedValue<WorkRation> CURRENT = ScopedValue.newInstance();

  /** A unit's time varies a hundredfold, so a ration asks this often whether time is up. */
  private static final long UNITS_BETWEEN_ASKING = 8 << 10;

  private final BooleanSupplier timeIsUp;
  private long left;
  private long askAt;

  /** Once it has run out, or time is up, every expression fails. */
  public WorkRation(long size, BooleanSupplier timeIsUp) {
    this.timeIsUp = timeIsUp;
    left = size;
    askAt = size - UNITS_BETWEEN_ASKING;
  }

  public WorkRation(long size) {
    this(size, () -> false);
  }

  /** Has all that {@code work} evaluates draw on this ration. */
  public <T> T feed(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  public boolean hasRunOut() {
    return left < 0;
  }

  /** Whether this thread has a ration, and it has run out. */
  public static boolean hasRunOutHere() {
    WorkRation ration = current();
    return ration != null && ration.hasRunOut();
  }

  /**
   * Pays in advance for work outside an expression, such as parsing so many bytes.
   *
   * @throws ExpressionException if this thread's ration does not cover it
   */
  public static void spendHere(long units) {
    WorkRation ration = current();
    if (ration != null && !ration.covers(units)) {
      throw ranOut();
    }
  }

  static ExpressionException ranOut() {
    return new ExpressionException("there is no time for it now");
  }

  static @Nullable WorkRation current() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  void spend(long units) {
    if (!covers(units)) {
      throw new RanOut();
    }
  }

  /** A value that is handed on costs its budget nothing, but is copied or written out later. */
  void spendOn(JsonNode value) {
    spend(WorkCosts.ELEMENT + (value.isTextual() ? value.textValue().length() : 0));
    if (value.isContainerNode()) {
      value.forEach(this::spendOn);
    }
  }

  private boolean covers(long units) {
    left -= units;
    if (left >= 0 && left < askAt) {
      askAt = left - UNITS_BETWEEN_ASKING;
      left = timeIsUp.getAsBoolean() ? -1 : left;
    }
    return left >= 0;
  }
}
