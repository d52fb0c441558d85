package dev.forkline.store.listing;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Submission;
import dev.forkline.store.history.Extent;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a listing's row says of its workflow's submission.
 *
 * @param version of its runbook
 * @param labels null in a stored row, and if there are none
 * @param labelsAt only in a stored row: where the history files have them
 */
@Since(Formats.SIXTH)
public record Caption(
    int version, boolean dryRun, @Nullable Map<String, String> labels, @Nullable Extent labelsAt) {
  /** Null if it began before the sixth format. */
  public static @Nullable Caption of(Submission it) {
    return it.version() == null ? null : new Caption(it.version(), it.dryRun(), it.labels(), null);
  }
}
