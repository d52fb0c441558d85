package dev.forkline.core.history;

import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;

/** Which of a workflow's values a stand-in stands for. Its number is stored. */
public record ValueId(Kind kind, int step, int item) {
  private static final int KEPT_INPUT_BYTES = 2048;

  static final ValueId INPUT = new ValueId(Kind.INPUT, 0, 0);
  static final ValueId RESULT = new ValueId(Kind.RESULT, 0, 0);

  /** Their order is stored. */
  enum Kind {
    INPUT,
    /** The workflow's output. */
    RESULT,
    ARGS,
    OUTPUT,
    /** The arguments of a write in doubt. */
    DOUBT,
    /** Of a finished write of a {@code for_each} step. */
    ITEM_ARGS,
    ITEM_OUTPUT,
    /** One that waits for its step. */
    SIGNAL
  }

  static ValueId args(int step) {
    return new ValueId(Kind.ARGS, step, 0);
  }

  static ValueId output(int step) {
    return new ValueId(Kind.OUTPUT, step, 0);
  }

  static ValueId of(long number) {
    return new ValueId(
        Kind.values()[(int) (number & 0xff)], (int) (number >>> 32), (int) number >>> 8);
  }

  @SuppressWarnings("EnumOrdinal") // The order is fixed.
  long number() {
    return (long) step << 32 | (long) item << 8 | kind.ordinal();
  }

  /** The submission as one may keep it for long: with a stand-in for a large input. */
  public static Submission withoutLargeInput(Submission submission) {
    int size = submission.input().size();
    return size > KEPT_INPUT_BYTES ? submission.withInput(INPUT.standIn(size)) : submission;
  }

  /** What stands in for this value, if it has so many bytes. */
  Json standIn(int size) {
    return Json.of(new Json.StandIn(number(), size));
  }
}
