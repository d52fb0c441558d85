package dev.forkline.core.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a workflow that changes.
 *
 * @param request a digest of the submitted request, which outlives the history
 * @param committed how many steps are committed
 * @param items the finished writes of the {@code for_each} step whose turn it is
 * @param stop set once no further write may be released
 */
public record Progress(
    String request, int committed, Phase phase, List<StepRecord> items, @Nullable Stop stop) {

  /**
   * Why a workflow ends early: a person cancelled it, or, with no {@code by}, its deadline came.
   */
  public record Stop(@Nullable String by, long at) {}

  /** The size of its JSON values. */
  public long bytes() {
    long bytes = phase instanceof Phase.Ended end && end.output() != null ? end.output().size() : 0;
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
