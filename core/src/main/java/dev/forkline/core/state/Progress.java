package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a workflow that changes.
 *
 * @param request a digest of the submitted request, which outlives the history
 * @param committed how many steps are committed
 * @param items the finished writes of the {@code for_each} step whose turn it is
 * @param stop set once no further write may be released
 * @param numbering set once the step whose turn it is has shown a doubt
 * @param clearedFor the id of the {@link Restore} after which its writes need no person's word
 */
public record Progress(
    String request,
    int committed,
    Phase phase,
    List<StepRecord> items,
    @Nullable Stop stop,
    @Nullable Numbering numbering,
    @Since(Formats.SECOND) @Nullable String clearedFor) {

  public Progress(
      String request, int committed, Phase phase, List<StepRecord> items, @Nullable Stop stop) {
    this(request, committed, phase, items, stop, null, null);
  }

  /**
   * One step can show doubts about several writes: its items, or a shared key's successive holders.
   * It counts on across them, so that a repeated resolve cannot settle a write that it was not
   * about.
   *
   * @param offset is added to the numbers of this write's attempts
   * @param highest the highest number that the step has shown
   */
  public record Numbering(WriteId write, int offset, int highest) {
    /** The numbering under which to show this doubt. */
    public static Numbering next(@Nullable Numbering last, Doubt doubt) {
      int highest = last == null ? 0 : last.highest;
      int offset = last != null && last.write.equals(doubt.write()) ? last.offset : highest;
      return new Numbering(doubt.write(), offset, Math.max(highest, offset + doubt.attempt()));
    }

    /** Sets aside the number under which a doubt can be resolved once its step has carried on. */
    public static Numbering past(@Nullable Numbering last, Doubt doubt) {
      int highest = last == null ? 0 : last.highest;
      return new Numbering(doubt.write(), 0, Math.max(highest, doubt.attemptOnceCarriedOn()));
    }
  }

  /** The doubt that is shown, with its attempt as the write itself counts it. */
  public @Nullable Doubt doubt() {
    return phase instanceof Phase.Doubting shown
        ? shown.doubt().plus(numbering == null ? 0 : -numbering.offset())
        : null;
  }

  /**
   * Why a workflow ends early: a person cancelled it, or, with no {@code by}, its deadline came.
   */
  public record Stop(@Nullable String by, long at) {}

  /** The same, with another count of committed steps. */
  public Progress withCommitted(int steps) {
    return new Progress(request, steps, phase, items, stop, numbering, clearedFor);
  }

  public Progress withPhase(Phase next) {
    return new Progress(request, committed, next, items, stop, numbering, clearedFor);
  }

  public Progress withItems(List<StepRecord> finished) {
    return new Progress(request, committed, phase, finished, stop, numbering, clearedFor);
  }

  public Progress withClearedFor(@Nullable String restore) {
    return new Progress(request, committed, phase, items, stop, numbering, restore);
  }

  /** The size of its JSON values. */
  public long bytes() {
    long bytes = phase instanceof Phase.Ended end && end.output() != null ? end.output().size() : 0;
    if (phase instanceof Phase.Doubting shown) {
      bytes += shown.doubt().args().size();
    }
    for (StepRecord item : items) {
      bytes += item.bytes();
    }
    return bytes;
  }

  /** The status that clients see. */
  public Status status() {
    return switch (phase) {
      case Phase.Running _ -> Status.RUNNING;
      case Phase.Sleeping _, Phase.Approving _, Phase.Held _ -> Status.WAITING;
      case Phase.Doubting _ -> Status.IN_DOUBT;
      case Phase.Ended ended -> ended.status();
    };
  }
}
