package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * The part of a workflow that never changes.
 *
 * @param nonce tells this workflow from an earlier one with the same id, whose id has expired
 * @param program the digest of its {@link Program}
 * @param input as submitted, in canonical form, without the runbook's defaults
 * @param by the name of the token that submitted it
 * @param traceParent the W3C trace context that its calls carry
 * @param ticket that of the request which started it
 */
public record Submission(
    WorkflowKey key,
    String nonce,
    String runbook,
    String program,
    Json input,
    Mode mode,
    boolean dryRun,
    long startedAt,
    String by,
    @Nullable String traceParent,
    @Nullable String resumedFrom,
    long ticket,
    @Since(Formats.SECOND) @Nullable Priority priority) {
  public Submission withInput(Json value) {
    return new Submission(
        key,
        nonce,
        runbook,
        program,
        value,
        mode,
        dryRun,
        startedAt,
        by,
        traceParent,
        resumedFrom,
        ticket,
        priority);
  }
}
