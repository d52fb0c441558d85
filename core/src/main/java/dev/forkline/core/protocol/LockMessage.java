package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.LockBid;
import org.jspecify.annotations.Nullable;

/** Between a workflow's shard and the shard that keeps its lock's line. Each is safe to repeat. */
public sealed interface LockMessage {
  LockBid bid();

  /**
   * To the line: the workflow wants the lock.
   *
   * @param skips whether it would rather end than wait
   * @param won whether it holds the lock by its own log, after a loss that may have taken the award
   */
  @Since(Formats.SIXTH)
  record Wants(LockBid bid, boolean skips, boolean won) implements LockMessage {}

  /** To the line: the workflow has ended. Nothing else frees a lock. */
  @Since(Formats.SIXTH)
  record Leaves(LockBid bid) implements LockMessage {}

  /** To the line: the holder had not ended when that question reached it. */
  @Since(Formats.SIXTH)
  record Stays(LockBid bid, String question) implements LockMessage {}

  /** To a workflow: the lock is yours. It asks whether that has ended, if others wait to hear. */
  @Since(Formats.SIXTH)
  record Awarded(LockBid bid, @Nullable String question) implements LockMessage {}

  /** To a workflow: it has its place in the line. */
  @Since(Formats.SIXTH)
  record InLine(LockBid bid) implements LockMessage {}

  /** To a workflow that skips: this other one held the lock after it had asked. */
  @Since(Formats.SIXTH)
  record Busy(LockBid bid, String holder) implements LockMessage {}
}
