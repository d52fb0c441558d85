package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.room.ByteBudget;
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
 * @param overdueMillis if a read is open for so long, say so with {@link FromWorker.ReadOverdue}.
 *     It is the step's own time-out, so it also bounds any call's wait for a token or a server's
 *     start.
 * @param refusal if it is set, the worker sends nothing, and the call fails for this reason
 * @param wantsAge if it is set, each report of a write's outcome says how old that is. On a read,
 *     it says that the call {@linkplain #isEarly is early}, so that its reply may grow too old.
 * @param wantsTimes if it is set, a {@link FromWorker.WriteOpen} says how long the tool has had it
 * @param rules those of its workflow's submission, which hold for the tool's expressions too
 * @param resend if it is set, a 409 means that an earlier attempt is still running
 * @param cutAt on the worker's clock: when the tool may have forgotten an earlier attempt, so that
 *     no byte of this one may leave any more
 * @param original for a write with a secret in its bytes: the attempt whose bytes it must have. A
 *     worker remembers them if that is this one, and otherwise sends the same or nothing.
 * @param buster for a GET that leaves out of its turn: the value of a parameter that keeps its
 *     reply from answering other calls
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
    @Since(Formats.SECOND) @Nullable Boolean wantsAge,
    @Since(Formats.THIRD) @Nullable Boolean wantsTimes,
    @Since(Formats.THIRD) @Nullable Integer rules,
    @Since(Formats.THIRD) @Nullable Boolean resend,
    @Since(Formats.THIRD) @Nullable Long cutAt,
    @Since(Formats.THIRD) @Nullable CallId original,
    @Since(Formats.SIXTH) @Nullable Long buster) {
  public ToolCall(
      CallId id,
      WorkflowKey workflow,
      String step,
      Json tool,
      Json args,
      boolean speculative,
      @Nullable String idempotencyKey,
      @Nullable String traceParent,
      @Nullable Long overdueMillis,
      @Nullable String refusal,
      @Nullable Boolean wantsAge,
      @Nullable Boolean wantsTimes,
      @Nullable Integer rules) {
    this(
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
        wantsAge,
        wantsTimes,
        rules,
        null,
        null,
        null,
        null);
  }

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
        id,
        workflow,
        step,
        tool,
        args,
        speculative,
        idempotencyKey,
        traceParent,
        null,
        null,
        null,
        null,
        null);
  }

  /** Where its order and its reply wait for room. */
  public ByteBudget.Line line() {
    return new ByteBudget.Line(workflow.namespace(), step, idempotencyKey != null);
  }

  /** Whether it is a read that leaves before its step's turn. */
  public boolean isEarly() {
    return speculative || (idempotencyKey == null && wantsAge != null);
  }

  ToolCall withTool(Json other) {
    var copy = new Copy();
    copy.tool = other;
    return copy.build();
  }

  /** What is left to say of an attempt at a write that is staged. */
  public ToolCall withoutPayload() {
    return withPayloadOf(
        new ToolCall(id, new WorkflowKey("", ""), "", Json.NULL, Json.NULL, false, null, null));
  }

  public ToolCall withPayloadOf(ToolCall staged) {
    return new ToolCall(
        id,
        staged.workflow,
        staged.step,
        staged.tool,
        staged.args,
        speculative,
        staged.idempotencyKey,
        staged.traceParent,
        overdueMillis,
        refusal,
        wantsAge,
        wantsTimes,
        rules,
        resend,
        cutAt,
        original,
        buster);
  }

  public ToolCall refused(String why) {
    var copy = new Copy();
    copy.refusal = why;
    return copy.build();
  }

  public ToolCall wantingAge() {
    var copy = new Copy();
    copy.wantsAge = true;
    return copy.build();
  }

  public ToolCall wantingTimes() {
    var copy = new Copy();
    copy.wantsTimes = true;
    return copy.build();
  }

  public ToolCall withRules(@Nullable Integer meaning) {
    var copy = new Copy();
    copy.rules = meaning;
    return copy.build();
  }

  public ToolCall asResend() {
    var copy = new Copy();
    copy.resend = true;
    return copy.build();
  }

  public ToolCall cuttingAt(long workerMillis) {
    var copy = new Copy();
    copy.cutAt = workerMillis;
    return copy.build();
  }

  public ToolCall like(@Nullable CallId attempt) {
    var copy = new Copy();
    copy.original = attempt;
    return copy.build();
  }

  public ToolCall withBuster(long value) {
    var copy = new Copy();
    copy.buster = value;
    return copy.build();
  }

  @Override
  public String toString() {
    return workflow + " step " + step;
  }

  /** A copy in which some components can be replaced. */
  private final class Copy {
    Json tool = ToolCall.this.tool;
    @Nullable String refusal = ToolCall.this.refusal;
    @Nullable Boolean wantsAge = ToolCall.this.wantsAge;
    @Nullable Boolean wantsTimes = ToolCall.this.wantsTimes;
    @Nullable Integer rules = ToolCall.this.rules;
    @Nullable Boolean resend = ToolCall.this.resend;
    @Nullable Long cutAt = ToolCall.this.cutAt;
    @Nullable CallId original = ToolCall.this.original;
    @Nullable Long buster = ToolCall.this.buster;

    ToolCall build() {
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
          wantsAge,
          wantsTimes,
          rules,
          resend,
          cutAt,
          original,
          buster);
    }
  }
}
