package dev.forkline.core.shard;

/** How soon a leader needs its next batch cut. */
public enum Urgency {
  /** There is nothing to cut, or a batch is in flight. */
  NONE,
  /** Nobody waits for it: within a tenth of a second will do. */
  LAZY,
  /** A client or a call waits for it. */
  URGENT
}
