package dev.forkline.core.state;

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

  public boolean isNotice() {
    return step.startsWith(NOTICE_PREFIX);
  }
}
