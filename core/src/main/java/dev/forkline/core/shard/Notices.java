package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.Notice;
import org.jspecify.annotations.Nullable;

/** Tells someone, through a runbook's own tool, that a workflow has failed or is in doubt. */
final class Notices {
  private Notices() {}

  /**
   * Logs the notice as a write of its own, in the same batch as its cause.
   *
   * @param cleared false if the cluster of a backup may have sent it
   */
  static void send(
      Services services,
      Prefix prefix,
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
    Evaluated args = notice.args(prefix.scope(), step, reason);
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

  static void reportLost(Context context, WriteId notice, String reason) {
    context.journal.eventually(() -> context.emit(new Effect.NoticeLost(notice, reason)));
  }
}
