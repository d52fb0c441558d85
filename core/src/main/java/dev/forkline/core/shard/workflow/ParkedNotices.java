package dev.forkline.core.shard.workflow;

import dev.forkline.core.shard.Quarantine;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.turns.LogRoom;
import dev.forkline.core.shard.writes.LostNotices;
import dev.forkline.core.state.Progress.OwedNotice;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import org.jspecify.annotations.Nullable;

/**
 * The notices of a parked workflow. They may be where its bug lies, or its runbook may not load.
 * They are then reported lost.
 */
final class ParkedNotices implements Notifier {
  private final Context context;
  private final Quarantine quarantine;
  private final WorkflowKey key;
  private final String nonce;
  private final UnloadedProgram unloaded;
  private final long deadline;

  /** Null if the workflow cannot be loaded. */
  private final @Nullable Notices notices;

  private boolean muted;

  /** Set once a notice of this round must wait. */
  private boolean waiting;

  ParkedNotices(
      RunParts parts,
      Submission workflow,
      @Nullable Prefix prefix,
      UnloadedProgram unloaded,
      long deadline,
      Runnable wake) {
    this.unloaded = unloaded;
    this.deadline = deadline;
    context = parts.context();
    quarantine = context.node.quarantine();
    key = workflow.key();
    nonce = workflow.nonce();
    var room = new LogRoom(context, parts.portions(), workflow, wake);
    notices =
        prefix == null
            ? null
            : new Notices(parts, prefix, parts.offThreadEvals(key.namespace(), wake), room);
    muted = quarantine.mutes(key);
  }

  @Override
  public boolean isWanted(OwedNotice news) {
    return notices == null ? unloaded.wants(news) : notices.isWanted(news);
  }

  @Override
  public boolean isReady(OwedNotice news) {
    if (notices == null) {
      // Until its deadline, a failure or a doubt is left to a leader that can load it.
      return news.ending() != null || context.now() >= deadline;
    }
    waiting =
        waiting
            || (!muted
                && !quarantine.surviving(key, () -> notices.isReady(news), _ -> muted = true));
    return !waiting;
  }

  @Override
  public void send(OwedNotice news, boolean cleared) {
    if (notices != null && !muted) {
      quarantine.blaming(key, null, () -> notices.send(news, cleared));
    } else if (isWanted(news)) {
      String name =
          notices == null && news.ending() != null
              ? WriteId.END_NOTICE
              : WriteId.NOTICE_PREFIX + context.nextName();
      String why =
          notices == null ? "its workflow cannot be loaded" : "it makes its leader meet a bug";
      LostNotices.loseUnsent(context, new WriteId(key, nonce, name, 0), null, why);
    }
  }

  /** The workflow has asked for every notice that it still wants. */
  @Override
  public void giveBack() {
    if (notices != null && !waiting) {
      notices.giveBack();
    }
    waiting = false;
  }
}
