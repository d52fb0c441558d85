package dev.forkline.api.workflows;

import dev.forkline.core.state.Phase;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * The write that a workflow with the status {@code in_doubt} is stopped at.
 *
 * @param sharedFrom the workflow that sent it, if another did
 * @param args what this workflow sent; lists leave it out
 */
record DoubtView(
    String step,
    int attempt,
    boolean senderStopped,
    String reason,
    @Nullable String sharedFrom,
    @Nullable Json args) {
  static @Nullable DoubtView of(WorkflowKey key, @Nullable Phase phase) {
    if (!(phase instanceof Phase.Doubting(var step, var doubt))) {
      return null;
    }
    WorkflowKey sender = doubt.write().workflow();
    return new DoubtView(
        step,
        doubt.attempt(),
        doubt.senderStopped(),
        doubt.reason(),
        sender.equals(key) ? null : sender.id(),
        doubt.args().equals(Json.NULL) ? null : doubt.args());
  }
}
