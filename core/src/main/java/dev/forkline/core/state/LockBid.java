package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * One workflow's wish for a lock of its namespace.
 *
 * @param nonce the workflow's {@link Submission#nonce}
 */
@Since(Formats.SIXTH)
public record LockBid(WorkflowKey workflow, String nonce, String key) {
  /**
   * Names the lock in the cluster. Its line is in the shard that a workflow of this id would be.
   */
  public WorkflowKey lock() {
    return new WorkflowKey(workflow.namespace(), key);
  }
}
