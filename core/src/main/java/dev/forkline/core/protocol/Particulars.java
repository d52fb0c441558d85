package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A submission's own labels, and the version of the runbook that it names.
 *
 * @param fromAlert a label that does not fit is then left out, since a refusal would lose the page
 * @param byAdmin whether the version may be an older one
 */
@Since(Formats.SIXTH)
public record Particulars(
    Map<String, String> labels, boolean fromAlert, @Nullable Integer version, boolean byAdmin) {
  public static final Particulars NONE = new Particulars(Map.of(), false, null, false);

  /** Null if it asks for nothing, so that such a submission is the same in every format. */
  @Nullable Particulars unlessEmpty() {
    return labels.isEmpty() && version == null ? null : this;
  }
}
