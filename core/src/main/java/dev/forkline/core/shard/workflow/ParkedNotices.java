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
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The notices of a parked workflow. They may be where its bug lies, or its runbook may not load.
 * They are then reported lost.
 */
final class ParkedNotices implements Notifier {
  private enum Kind {
    ON_END,
    ON_FAILURE,
    ON_DOUBT,
    NOTIFY;

    static Kind of(OwedNotice news) {
      if (news.asking() != null) {
        return NOTIFY;
      }
      if (news.ending() != null) {
        return ON_END;
      }
      return news.ofFailure() ? ON_FAILURE : ON_DOUBT;
    }
  }

  private final Context context;
  private final Quarantine quarantine;
  private final WorkflowKey key;
  private final String nonce;
  private final UnloadedProgram unloaded;
  private final long deadline;

  /** Null if the workflow cannot be loaded. */
  private final @Nullable Notices notices;

  /** Set if sending one of them has ended a leader's term, which does not tell which it was. */
  private final boolean muted;

  /** Those whose arguments could not be worked out. The others are still sent. */
  private final Set<Kind> broken = EnumSet.noneOf(Kind.class);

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
            || (!isLost(news)
                && !quarantine.surviving(key, () -> notices.isReady(news), _ -> lose(news)));
    return !waiting;
  }

  private boolean isLost(OwedNotice news) {
    return muted || broken.contains(Kind.of(news));
  }

  /** Returns true: nothing need wait for it any more. */
  private boolean lose(OwedNotice news) {
    broken.add(Kind.of(news));
    return true;
  }

  @Override
  public void send(OwedNotice news, boolean cleared) {
    if (notices != null && !isLost(news)) {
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
