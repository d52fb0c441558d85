package dev.forkline.core.shard.turns;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.forkline.core.state.StepRecord;

/** The times at which a group's calls were open. */
final class CallSpans {
  private final RangeSet<Long> open = TreeRangeSet.create();
  private final long startedAt;
  private long toolMillis;

  /** The calls that a resume inherits were over before {@code startedAt}, and count for nothing. */
  CallSpans(long startedAt) {
    this.startedAt = startedAt;
  }

  /** Returns how much of this call's time lies beside those added before. */
  long add(StepRecord.Timing call) {
    long from = Math.max(startedAt, call.sentAt());
    Range<Long> span = Range.closedOpen(from, Math.max(from, call.repliedAt()));
    long overlap = open.subRangeSet(span).asRanges().stream().mapToLong(CallSpans::length).sum();
    open.add(span);
    toolMillis += length(span);
    return overlap;
  }

  long toolMillis() {
    return toolMillis;
  }

  private static long length(Range<Long> span) {
    return span.upperEndpoint() - span.lowerEndpoint();
  }
}
