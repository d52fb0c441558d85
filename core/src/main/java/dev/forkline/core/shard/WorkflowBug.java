package dev.forkline.core.shard;

import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import org.jspecify.annotations.Nullable;

/** An exception that a leader met while it worked for one workflow. */
public final class WorkflowBug extends RuntimeException {
  private static final long serialVersionUID = 1;

  public final transient WorkflowKey workflow;

  /** Set if it was one of the workflow's writes that threw, and not its run. */
  public final transient @Nullable WriteId write;

  private boolean avoidable;

  WorkflowBug(WorkflowKey workflow, @Nullable WriteId write, Throwable cause) {
    super("workflow " + workflow + " threw " + cause, cause);
    this.workflow = workflow;
    this.write = write;
  }

  /** Whether the node has learnt from it, so that its next leader will not meet it again. */
  public boolean isAvoidable() {
    return avoidable;
  }

  void markAvoidable() {
    avoidable = true;
  }
}
