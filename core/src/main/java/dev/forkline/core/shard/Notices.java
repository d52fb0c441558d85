package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.Notice;
import dev.forkline.runbook.Scope;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells someone, through a runbook's own tool, that a workflow has failed or is in doubt. */
final class Notices {
  private Notices() {}

  /**
   * Logs the notice as a write of its own, in the same batch as its cause.
   *
   * @param errands for the notice of a failure, which may have been worked out ahead
   * @param cleared false if the cluster of a backup may have sent it
   */
  static void send(
      Services services,
      Prefix prefix,
      @Nullable Errands errands,
      @Nullable Notice notice,
      String step,
      String reason,
      boolean cleared) {
    Submission submission = prefix.submission();
    if (notice == null || submission.dryRun()) {
      return;
    }
    Context context = services.context();
    String name = WriteId.NOTICE_PREFIX + context.nextName();
    Evaluated ready = errands == null ? null : args(prefix, errands, notice, step, reason);
    Evaluated args = ready != null ? ready : notice.args(prefix.scopeOfNotices(), step, reason);
    if (args.value() == null) {
      var id = new WriteId(submission.key(), submission.nonce(), name, 0);
      reportLost(context, id, requireNonNull(args.error()));
      return;
    }
    var invocation = new Invocation(args.value(), null);
    services
        .writes()
        .begin(prefix.order(name, 0, prefix.tool(notice.tool()), invocation), true, cleared);
  }

  /** Whether {@link #send} would be quick. If not, the workflow is woken once it would be. */
  static boolean isReady(
      Prefix prefix, Errands errands, @Nullable Notice notice, String step, String reason) {
    return notice == null || args(prefix, errands, notice, step, reason) != null;
  }

  private static @Nullable Evaluated args(
      Prefix prefix, Errands errands, Notice notice, String step, String reason) {
    Scope scope = prefix.scopeOfNotices();
    // A step that has failed reads as null, as one that was not reached does.
    return errands.get(
        Integer.MAX_VALUE,
        List.of(notice, step, reason),
        Evaluated.class,
        () -> notice.args(scope, step, reason));
  }

  static void reportLost(Context context, WriteId notice, String reason) {
    context.journal.eventually(
        notice.workflow().namespace(), () -> context.emit(new Effect.NoticeLost(notice, reason)));
  }
}
