package dev.forkline.faults.record;

/** How the cluster left a job that it had submitted. */
public record JobEnd(String workflow, String step, long submitted, long at, How how)
    implements Entry {
  /** What ended the tool's part in it. */
  public enum How {
    /** A poll was told that it was done. */
    SEEN_DONE,
    CANCELLED,
    /** Neither had happened long after its time-out. */
    ABANDONED
  }
}
