package dev.forkline.runbook.call;

/** What a reply says became of a write. For a read, "applied" means that it is the answer. */
public enum WriteVerdict {
  APPLIED,
  /** Nothing happened, and it may be sent again. */
  NOT_APPLIED,
  /** Nothing happened, and sending it again will not help. */
  FAILED,
  UNKNOWN
}
