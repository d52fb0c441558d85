package dev.forkline.store.listing;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.store.history.Extent;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One row of a listing.
 *
 * @param endedAt 0 while the workflow is live
 * @param phase what it is doing; null once it has ended, unless it has left a write in doubt
 * @param contents only in the queue of endings, if its history went to files
 * @param caption null if it began before the sixth format
 */
public record Summary(
    WorkflowKey key,
    String runbook,
    Status status,
    long startedAt,
    long endedAt,
    int committed,
    @Nullable Phase phase,
    @Since(Formats.FOURTH) @Nullable Extent contents,
    @Since(Formats.SIXTH) @Nullable Caption caption) {

  public Summary(
      WorkflowKey key,
      String runbook,
      Status status,
      long startedAt,
      long endedAt,
      int committed,
      @Nullable Phase phase) {
    this(key, runbook, status, startedAt, endedAt, committed, phase, null, null);
  }

  public Summary withContents(@Nullable Extent place) {
    return new Summary(key, runbook, status, startedAt, endedAt, committed, phase, place, caption);
  }

  public Summary withPhase(Phase shown) {
    return new Summary(
        key, runbook, status, startedAt, endedAt, committed, shown, contents, caption);
  }

  public Summary with(@Nullable Caption other) {
    return new Summary(key, runbook, status, startedAt, endedAt, committed, phase, contents, other);
  }

  /** Only for a row that has a caption. */
  public Summary withLabels(Map<String, String> labels) {
    return with(new Caption(requireNonNull(caption).version(), caption.dryRun(), labels, null));
  }

  public Map<String, String> labels() {
    return caption == null || caption.labels() == null ? Map.of() : caption.labels();
  }

  public static Summary of(Fact.Advanced last) {
    WorkflowKey key = last.key();
    String runbook = last.runbook();
    long startedAt = last.startedAt();
    Progress progress = last.progress();
    Status status = progress.status();
    int committed = progress.committed();
    Phase phase =
        progress.phase() instanceof Phase.Doubting(var step, var doubt, var ofGroup)
            ? new Phase.Doubting(step, doubt.withoutArgs(), ofGroup)
            : progress.phase();
    return phase instanceof Phase.Ended ended
        ? new Summary(key, runbook, status, startedAt, ended.at(), committed, null)
        : new Summary(key, runbook, status, startedAt, 0, committed, phase);
  }

  /** The row of an ended workflow whose notice or shared key is in doubt. */
  public static Summary of(Ending ending, String runbook, Doubt notice) {
    WriteId id = notice.write();
    var phase = new Phase.Doubting(id.step(), notice);
    return new Summary(
        id.workflow(),
        runbook,
        ending.status(),
        ending.startedAt(),
        ending.endedAt(),
        ending.committed(),
        phase);
  }

  public Summary showing(Doubt left) {
    var doubting = new Phase.Doubting(left.write().step(), left);
    return new Summary(key, runbook, status, startedAt, endedAt, committed, doubting);
  }

  /** Whether it waits for an approval, a resolution or the release of a hold. */
  public boolean needsPerson() {
    return phase instanceof Phase.Approving
        || phase instanceof Phase.Doubting
        || phase instanceof Phase.Held;
  }

  /** Where the page after this row starts. */
  public Cursor cursor() {
    return new Cursor(startedAt, key.id());
  }
}
