package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * The first signal that came for a step.
 *
 * @param index the step's place in its runbook
 * @param digest is the same for equal JSON values
 * @param body null once the step has an entry that a resume would keep
 */
@Since(Formats.SIXTH)
public record KeptSignal(String step, int index, String digest, @Nullable Json body) {
  public KeptSignal withBody(@Nullable Json other) {
    return new KeptSignal(step, index, digest, other);
  }

  public long bytes() {
    return body == null ? 0 : body.size();
  }
}
