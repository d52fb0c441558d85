package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import java.util.Map;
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
 * @param origin set in a resumed workflow, and if the cluster's time was past the time of day
 * @param rules numbers the meaning that its expressions have; null for that of the first two
 *     formats
 * @param labels its runbook's and its own; null if it has none
 * @param version of its runbook; null if it began before the sixth format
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
    @Since(Formats.THIRD) @Nullable Integer rules,
    @Since(Formats.SIXTH) @Nullable Map<String, String> labels,
    @Since(Formats.SIXTH) @Nullable Integer version) {

  /** The id and the time that expressions see. In a resumed workflow, they are its first run's. */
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
        null,
        null,
        null);
  }

  /** What expressions see as {@code workflow.started_at}, unless it has an origin. */
  public long pinnedAt() {
    return preparedAt == null ? startedAt : preparedAt;
  }

  /** How far its times are past the time of day, as far as that is known. */
  public long leadMillis() {
    return origin == null || resumedFrom != null ? 0 : pinnedAt() - origin.at();
  }

  /** As it is on a clock that is so far past the time of day, which its queries must ask about. */
  public Submission ledBy(long millis) {
    return millis == 0 ? this : withOrigin(new Origin(key.id(), pinnedAt() - millis));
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
        rules,
        labels,
        version);
  }

  private Submission withOrigin(Origin seen) {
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
        seen,
        rules,
        labels,
        version);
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
        meaning,
        labels,
        version);
  }
}
