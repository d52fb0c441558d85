package dev.forkline.core.shard.progress;

import dev.forkline.core.state.Progress;
import dev.forkline.core.state.WorkflowKey;

/** Hears how a leader's workflows get on. */
public interface ProgressListener {
  /** It is decided, and not yet committed. */
  void onChange(WorkflowKey key, Progress progress);

  void onEndCommitted(WorkflowKey key);
}
