package dev.forkline.bench.workload;

/** How long a tool works on one attempt at a call, and how that attempt ends. */
public record Attempt(double seconds, Fate fate) {
  public enum Fate {
    ANSWERED,
    /** The tool does nothing, and answers 503. */
    FAILED,
    /** The tool does its work, and the connection breaks. */
    LOST
  }
}
