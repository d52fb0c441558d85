package dev.forkline.core.sharing;

/** What a read should do next. When that changes, its seeker is told. */
public sealed interface Guidance {
  /** Use this reply. */
  record Take(SharedCall call, SharedCall.Success success) implements Guidance {}

  /** Wait for this open call. */
  record Join(SharedCall call) implements Guidance {}

  /** No call will do. Make one and offer it, or stand by so that another read can. */
  record CallTool() implements Guidance {}

  /** Nothing is known yet. */
  record StandBy() implements Guidance {}
}
