package dev.forkline.core.state;

import dev.forkline.runbook.model.Undo;

/**
 * Names a write for all its attempts.
 *
 * @param nonce the workflow's {@link Submission#nonce}
 * @param step the step's id, or a notice's name, which no step can have
 * @param item the place in a {@code for_each} list
 */
public record WriteId(WorkflowKey workflow, String nonce, String step, int item) {
  /** No step id has a colon. */
  public static final String NOTICE_PREFIX = "notice:";

  /** That of a notice about an undo's doubt, which a cancel with undo lets pass. */
  public static final String UNDO_NOTICE_PREFIX = NOTICE_PREFIX + "undo-";

  /** That of {@code on_end}, which no cancel stops. */
  public static final String END_NOTICE = NOTICE_PREFIX + "end";

  public boolean isUndo() {
    return step.startsWith(Undo.PREFIX);
  }

  /** Whether it is an undo, or tells of one's doubt. */
  public boolean servesUndoing() {
    return isUndo() || step.startsWith(UNDO_NOTICE_PREFIX);
  }

  public boolean isNotice() {
    return step.startsWith(NOTICE_PREFIX);
  }
}
