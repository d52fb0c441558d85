package dev.forkline.core.shard.workflow;

import dev.forkline.core.shard.progress.ProgressListener;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.reads.ReadParts;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.OffThreadEvals;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.shard.term.TenantScheduler;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Submission;

/** The parts of a leader that its workflows use. */
public record RunParts(
    Context context,
    TenantScheduler scheduler,
    ArgsPortions portions,
    ShardMail mail,
    ReadParts reads,
    Writes writes,
    ProgressListener listener) {
  ProgressLog progressLog(Submission submission, Progress progress, Runnable wake) {
    return new ProgressLog(context, portions, listener, submission, progress, wake);
  }

  public OffThreadEvals offThreadEvals(String namespace, Runnable wake) {
    return new OffThreadEvals(context, portions, namespace, wake);
  }
}
