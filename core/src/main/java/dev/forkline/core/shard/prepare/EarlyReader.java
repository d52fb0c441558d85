package dev.forkline.core.shard.prepare;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.reads.ReadCall;
import dev.forkline.core.shard.reads.ReadParts;
import dev.forkline.core.shard.reads.ReadsOwner;
import dev.forkline.core.shard.reads.WorkflowReads;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.TenantScheduler;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Submission;
import java.util.List;
import java.util.function.Predicate;

/** Owns reads that belong to no submitted workflow. Nothing of it is logged. */
public abstract class EarlyReader implements ReadsOwner {
  protected final Context context;
  protected final Prefix prefix;
  protected final WorkflowReads reads;
  private final Alarms.Alarm alarm;
  private final TenantScheduler.Claimant claimant;
  private boolean awake;
  private boolean over;

  protected EarlyReader(ReadParts parts, Submission submission, Program program) {
    context = parts.context();
    prefix = new Prefix(context, submission, program, List.of());
    reads = new WorkflowReads(this, parts, prefix);
    alarm = context.alarms.make(this::wake);
    claimant = parts.scheduler().visit(submission.key().namespace());
  }

  /** Looks at its calls, after one has ended or a time has come. */
  protected abstract void advance();

  @Override
  public final void wake() {
    if (!awake) {
      awake = true;
      context.soon(() -> claimant.offer(this::look));
    }
  }

  private void look() {
    awake = false;
    alarm.clear();
    if (!over) {
      reads.guarded(this::advance);
    }
  }

  @Override
  public final void wakeAt(long time) {
    alarm.ringBy(time);
  }

  @Override
  public final long turnAt() {
    return submission().startedAt();
  }

  /** No step of its own is ever committed, so it sends no read that must follow one. */
  @Override
  public final boolean awaitCommit(int step) {
    return step < 0;
  }

  public final Submission submission() {
    return prefix.submission();
  }

  protected final boolean isOver() {
    return over;
  }

  final void stop() {
    if (!over) {
      over = true;
      claimant.depart();
      alarm.clear();
    }
  }

  /** Stops, and lets all its calls go. */
  protected final void end(Predicate<ReadCall> used) {
    stop();
    Runnable retire =
        () -> reads.retire(Integer.MAX_VALUE, reads.calls().stream().filter(used).toList());
    context.node.quarantine().finishing(submission().key(), retire, reads::count);
  }
}
