package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
 * @param pages what comes before an id in {@code workflow.url}; null if that is empty or not read
 * @param earlierStarters of the runs that it resumes; null unless an approval bars them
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
    @Since(Formats.SIXTH) @Nullable Integer version,
    @Since(Formats.SIXTH) @Nullable String pages,
    @Since(Formats.SIXTH) @Nullable List<String> earlierStarters) {
  /** One that has no page and bars nobody. */
  public Submission(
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
      @Nullable Priority priority,
      @Nullable Long preparedAt,
      @Nullable Origin origin,
      @Nullable Integer rules,
      @Nullable Map<String, String> labels,
      @Nullable Integer version) {
    this(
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
        rules,
        labels,
        version,
        null,
        null);
  }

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

  /** Whoever started or resumed any of its runs, as far as that is kept. */
  public List<String> starters() {
    return Stream.concat(Stream.ofNullable(earlierStarters).flatMap(List::stream), Stream.of(by))
        .distinct()
        .toList();
  }

  /**
   * With what its runbook needs to know of its page and of its earlier runs.
   *
   * @param publicUrl of the console; empty if it is not known
   * @param resumed the run before it, whose steps saw the address that its own must see
   */
  public Submission completedFor(
      Runbook definition, String publicUrl, @Nullable Submission resumed) {
    if (!definition.readsUrl() && (resumed == null || !definition.barsStarters())) {
      return this;
    }
    boolean linked = definition.readsUrl() && !publicUrl.isEmpty();
    String own = linked ? publicUrl + "/#/" + key.namespace() + "/workflows/" : null;
    var copy = new Copy();
    copy.pages = resumed == null ? own : resumed.pages;
    copy.earlierStarters = resumed != null && definition.barsStarters() ? resumed.starters() : null;
    return copy.build();
  }

  public Submission withInput(Json value) {
    var copy = new Copy();
    copy.input = value;
    return copy.build();
  }

  private Submission withOrigin(Origin seen) {
    var copy = new Copy();
    copy.origin = seen;
    return copy.build();
  }

  public Submission withRules(@Nullable Integer meaning) {
    var copy = new Copy();
    copy.rules = meaning;
    return copy.build();
  }

  /** A copy in which some components can be replaced. */
  private final class Copy {
    Json input = Submission.this.input;
    @Nullable Origin origin = Submission.this.origin;
    @Nullable Integer rules = Submission.this.rules;
    @Nullable String pages = Submission.this.pages;
    @Nullable List<String> earlierStarters = Submission.this.earlierStarters;

    Submission build() {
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
          rules,
          labels,
          version,
          pages,
          earlierStarters);
    }
  }
}
