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
 * @param preparedAt when the preparation began that it has adopted, if any
 * @param origin set in a resumed workflow
 * @param rules numbers the meaning that its expressions have; null for that of the first two
 *     formats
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
    @Since(Formats.SECOND) @Nullable Priority priority,
    @Since(Formats.SECOND) @Nullable Long preparedAt,
    @Since(Formats.THIRD) @Nullable Origin origin,
    @Since(Formats.THIRD) @Nullable Integer rules) {

  /** The id and the time that the expressions of a resumed workflow's first run saw. */
  @Since(Formats.THIRD)
  public record Origin(String id, long at) {}

  /** Stands in for a submission where reads are made without one. Nobody waits for those. */
  public static Submission unlogged(
      WorkflowKey key,
      String nonce,
      String runbook,
      Program program,
      Json input,
      Mode mode,
      long at) {
    return new Submission(
        key,
        nonce,
        runbook,
        program.digest(),
        input,
        mode,
        false,
        at,
        "",
        null,
        null,
        0,
        Priority.LOW,
        null,
        null,
        null);
  }

  /** What expressions see as {@code workflow.started_at}. */
  public long pinnedAt() {
    return preparedAt == null ? startedAt : preparedAt;
  }

  /** Whether a call that was sent at this time was its preparation's. */
  public boolean isPrepared(long sentAt) {
    return preparedAt != null && sentAt < startedAt;
  }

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
        priority,
        preparedAt,
        origin,
        rules);
  }

  public Submission withRules(@Nullable Integer meaning) {
    return new Submission(
        key,
        nonce,
        runbook,
        program,
        input,
        mode,
        dryRun,
        startedAt,
        by,
        traceParent,
        resumedFrom,
        ticket,
        priority,
        preparedAt,
        origin,
        meaning);
  }
}
