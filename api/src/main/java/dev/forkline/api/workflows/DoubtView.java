package dev.forkline.api.workflows;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The write that a workflow with the status {@code in_doubt} is stopped at.
 *
 * @param sharedFrom the workflow that sent it, if another did
 * @param args what this workflow sent; lists leave it out
 * @param restored set if it is the cluster of a backup that may have made the write
 * @param neededBySharers only in a state that has no next step to tell of them
 */
record DoubtView(
    String step,
    int attempt,
    boolean senderStopped,
    String reason,
    @Nullable String sharedFrom,
    @Nullable Json args,
    @Nullable Boolean restored,
    @Nullable List<String> neededBySharers) {
  static @Nullable DoubtView of(WorkflowKey key, @Nullable Phase phase) {
    return of(key, phase, List.of());
  }

  private static @Nullable DoubtView of(
      WorkflowKey key, @Nullable Phase phase, List<String> needed) {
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
        doubt.args().equals(Json.NULL) ? null : doubt.args(),
        doubt.restored(),
        needed.isEmpty() ? null : needed);
  }

  /** An ended workflow shows a notice that a restore keeps back. */
  static @Nullable DoubtView of(Reply.Found found) {
    return of(found, List.of());
  }

  static @Nullable DoubtView of(Reply.Found found, List<String> neededBySharers) {
    return of(
        found.submission().key(),
        shownBy(found),
        found.remarks().next() == null ? neededBySharers : List.of());
  }

  /** Whether the state shows the very doubt that this word is about. */
  static boolean isNamed(Reply.Found found, Request.Resolve word) {
    return shownBy(found) instanceof Phase.Doubting(var step, var doubt)
        && step.equals(word.step())
        && doubt.attempt() == word.attempt();
  }

  static Phase shownBy(Reply.Found found) {
    Doubt notice = found.remarks().notice();
    return (notice == null
        ? found.progress().phase()
        : new Phase.Doubting(notice.write().step(), notice));
  }
}
