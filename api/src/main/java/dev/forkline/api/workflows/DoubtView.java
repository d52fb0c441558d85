package dev.forkline.api.workflows;

import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The write that a workflow with the status {@code in_doubt} is stopped at.
 *
 * @param sharedFrom the workflow that sent it, if another did
 * @param args what this workflow sent; lists leave it out
 * @param restored set if it is the cluster of a backup that may have made the write
 * @param halted set if this workflow sends it no more, even if it is resolved as not applied
 * @param neededBySharers like those after it, only in a state that has no next step to tell of them
 */
record DoubtView(
    String step,
    int attempt,
    boolean senderStopped,
    String reason,
    @Nullable String sharedFrom,
    @Nullable Json args,
    @Nullable Boolean restored,
    @Nullable Boolean halted,
    @Nullable List<String> neededBySharers,
    @Nullable String tool,
    @Nullable String idempotencyKey,
    @Nullable Instant sentAt) {
  static @Nullable DoubtView of(WorkflowKey key, @Nullable Phase phase) {
    return of(key, phase, false, List.of(), null);
  }

  private static @Nullable DoubtView of(
      WorkflowKey key,
      @Nullable Phase phase,
      boolean halted,
      List<String> needed,
      Reply.@Nullable LeftWrite left) {
    if (!(phase instanceof Phase.Doubting(var step, var doubt, _))) {
      return null;
    }
    WorkflowKey sender = doubt.write().workflow();
    // After a restore, the key and the time that matter are the old cluster's.
    NextStep.Sending sent = left == null || doubt.restored() != null ? null : left.sending();
    return new DoubtView(
        step,
        doubt.attempt(),
        doubt.senderStopped(),
        doubt.reason(),
        sender.equals(key) ? null : sender.id(),
        doubt.args().equals(Json.NULL) ? null : doubt.args(),
        doubt.restored(),
        halted ? true : null,
        needed.isEmpty() ? null : needed,
        left == null ? null : left.tool(),
        sent == null ? null : sent.idempotencyKey(),
        sent == null || sent.sentAt() == 0 ? null : Instant.ofEpochMilli(sent.sentAt()));
  }

  /** An ended workflow shows a doubt about a notice, or about a write that holds a shared key. */
  static @Nullable DoubtView of(Reply.Found found) {
    return of(found, List.of());
  }

  static @Nullable DoubtView of(Reply.Found found, List<String> neededBySharers) {
    Doubt left = found.remarks().notice();
    return of(
        found.submission().key(),
        shownBy(found),
        left == null
            ? found.progress().stop() != null
            : !left.write().isNotice() || found.progress().wasCancelled(),
        found.remarks().next() == null ? neededBySharers : List.of(),
        found.remarks().left());
  }

  /** Whether the state shows the very doubt that this word is about. */
  static boolean isNamed(Reply.Found found, Request.Resolve word) {
    return shownBy(found) instanceof Phase.Doubting(var step, var doubt, _)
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
