package dev.forkline.core.state;

/** A workflow's status, as clients see it. */
public enum Status {
  RUNNING,
  WAITING,
  IN_DOUBT,
  COMPLETED,
  FAILED,
  CANCELLED;

  /** Whether the workflow will never change again. */
  public boolean isEnded() {
    return this == COMPLETED || this == FAILED || this == CANCELLED;
  }
}
