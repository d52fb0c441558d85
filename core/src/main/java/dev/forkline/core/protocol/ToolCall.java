package dev.forkline.core.protocol;

import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * All that a worker needs to make one call.
 *
 * @param tool the tool's source
 * @param speculative whether the call rests on an unconfirmed guess
 * @param idempotencyKey set for writes
 */
public record ToolCall(
    CallId id,
    WorkflowKey workflow,
    String step,
    Json tool,
    Json args,
    boolean speculative,
    @Nullable String idempotencyKey,
    @Nullable String traceParent) {
  @Override
  public String toString() {
    return workflow + " step " + step;
  }
}
