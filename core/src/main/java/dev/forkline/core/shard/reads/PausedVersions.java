package dev.forkline.core.shard.reads;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Wakes a workflow when the tool of a read has changed that waits out a pause or a job. That may
 * end the pause or void the job, and nothing else need happen for minutes. A look here costs far
 * less than a move.
 */
final class PausedVersions {
  private static final long LOOK_EVERY_MILLIS = 1000;

  private final WorkflowReads reads;
  private final Context context;
  private final Set<Version> paused = new LinkedHashSet<>();
  private final Alarms.Alarm alarm;

  PausedVersions(WorkflowReads reads, Context context) {
    this.reads = reads;
    this.context = context;
    alarm = context.alarms.make(() -> reads.guarded(this::look));
  }

  void watch(Version version) {
    paused.add(version);
    alarm.ringBy(context.now() + LOOK_EVERY_MILLIS);
  }

  private void look() {
    paused.removeIf(version -> !isPaused(version) && !awaitsAJob(version));
    if (paused.removeIf(version -> !reads.isCurrent(version) && gainsByAMove(version))) {
      reads.wake();
    }
    if (!paused.isEmpty()) {
      alarm.ringBy(context.now() + LOOK_EVERY_MILLIS);
    }
  }

  private boolean isPaused(Version version) {
    ReadCall call = reads.find(version);
    return call != null && call.isPaused(true);
  }

  private boolean awaitsAJob(Version version) {
    ReadCall call = reads.find(version);
    return call != null && call.awaitsAJob();
  }

  /** A move would also replace a job whose reply still counts, as after a new time-out. */
  private boolean gainsByAMove(Version version) {
    return isPaused(version) || !requireNonNull(reads.find(version)).wouldKeepItsReply();
  }
}
