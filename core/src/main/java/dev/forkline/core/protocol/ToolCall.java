package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.room.Room;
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
 * @param overdueMillis if a read is open for so long, say so with {@link FromWorker.ReadOverdue}
 * @param refusal if it is set, the worker sends nothing, and the call fails for this reason
 * @param wantsAge if it is set, each report of a write's outcome says how old that is
 */
public record ToolCall(
    CallId id,
    WorkflowKey workflow,
    String step,
    Json tool,
    Json args,
    boolean speculative,
    @Nullable String idempotencyKey,
    @Nullable String traceParent,
    @Since(Formats.SECOND) @Nullable Long overdueMillis,
    @Since(Formats.SECOND) @Nullable String refusal,
    @Since(Formats.SECOND) @Nullable Boolean wantsAge) {
  public ToolCall(
      CallId id,
      WorkflowKey workflow,
      String step,
      Json tool,
      Json args,
      boolean speculative,
      @Nullable String idempotencyKey,
      @Nullable String traceParent) {
    this(
        id, workflow, step, tool, args, speculative, idempotencyKey, traceParent, null, null, null);
  }

  /** Where its order and its reply wait for room. */
  public Room.Line line() {
    return new Room.Line(workflow.namespace(), step, idempotencyKey != null);
  }

  ToolCall withTool(Json other) {
    return new ToolCall(
        id,
        workflow,
        step,
        other,
        args,
        speculative,
        idempotencyKey,
        traceParent,
        overdueMillis,
        refusal,
        wantsAge);
  }

  public ToolCall refused(String why) {
    return new ToolCall(
        id,
        workflow,
        step,
        tool,
        args,
        speculative,
        idempotencyKey,
        traceParent,
        overdueMillis,
        why,
        wantsAge);
  }

  public ToolCall wantingAge() {
    return new ToolCall(
        id,
        workflow,
        step,
        tool,
        args,
        speculative,
        idempotencyKey,
        traceParent,
        overdueMillis,
        refusal,
        true);
  }

  @Override
  public String toString() {
    return workflow + " step " + step;
  }
}
