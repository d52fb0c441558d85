package dev.forkline.core.shard.workflow;

import dev.forkline.core.shard.Quarantine;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.turns.LogRoom;
import dev.forkline.core.shard.writes.LostNotices;
import dev.forkline.core.state.Progress.OwedNotice;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;

/** The notices of a parked workflow. They may be where its bug lies, and are then reported lost. */
final class ParkedNotices {
  private final Context context;
  private final Quarantine quarantine;
  private final Prefix prefix;
  private final WorkflowKey key;
  private final Notices notices;
  private final LogRoom room;
  private boolean muted;

  /** Set once a notice of this round must wait. */
  private boolean waiting;

  ParkedNotices(RunParts parts, Prefix prefix, ProgressLog progressLog, Runnable wake) {
    this.prefix = prefix;
    context = parts.context();
    quarantine = context.node.quarantine();
    key = prefix.submission().key();
    room = new LogRoom(context, parts.portions(), prefix.submission(), wake);
    notices =
        new Notices(parts, prefix, progressLog, parts.offThreadEvals(key.namespace(), wake), room);
    muted = quarantine.mutes(key);
  }

  /** Returns false if the workflow must ask again when it is woken. */
  boolean send(OwedNotice news) {
    if (!isReady(news)) {
      return false;
    }
    sendNow(news);
    return true;
  }

  /** Whether it is worked out, and has room. If not, the workflow is woken to ask again. */
  boolean isReady(OwedNotice news) {
    waiting =
        waiting
            || (!muted
                && !quarantine.surviving(key, () -> notices.isReady(news), _ -> muted = true));
    return !waiting;
  }

  void sendNow(OwedNotice news) {
    if (!muted) {
      quarantine.blaming(key, null, () -> notices.sendNow(news));
    } else if (notices.isWanted(news)) {
      WriteId notice = prefix.writeId(WriteId.NOTICE_PREFIX + context.nextName(), 0);
      LostNotices.loseUnsent(context, notice, null, "it makes its leader meet a bug");
    }
  }

  /** The workflow has asked for every notice that it still wants. */
  void endRound() {
    if (!waiting) {
      room.giveBack();
    }
    waiting = false;
  }
}
