package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.Comparator;

/**
 * Something that a client did to a workflow, for the audit trail.
 *
 * @param at the time of day
 * @param id no other act of the cluster has it
 */
@Since(Formats.SIXTH)
public record Act(long at, String id, String by, Kind kind, WorkflowKey target) {
  public static final Comparator<Act> NEWEST_FIRST =
      Comparator.comparingLong(Act::at).reversed().thenComparing(Act::id);

  /** What was done. Only a person's start is an act. */
  @Since(Formats.SIXTH)
  public enum Kind {
    START,
    APPROVE,
    REFUSE,
    RESOLVE,
    CANCEL,
    RESUME
  }
}
