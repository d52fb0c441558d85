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
   * @param wonAt set if it won the lock before a lost majority, so that the line may not know
   */
  @Since(Formats.SIXTH)
  record Wants(LockBid bid, boolean skips, @Nullable Long wonAt) implements LockMessage {}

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

  /** To a winner from before a lost majority: this other one has had the lock since. */
  @Since(Formats.SIXTH)
  record Superseded(LockBid bid, String successor) implements LockMessage {}
}
