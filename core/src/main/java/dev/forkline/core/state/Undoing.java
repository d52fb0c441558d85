package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * Says that a workflow takes no further step, and takes back its writes. The undos that are settled
 * follow its last step's {@link Progress#items}.
 *
 * @param cause null if a cancel began it
 * @param index of the item whose undo was last in doubt, if that was of a {@code for_each}
 */
@Since(Formats.SIXTH)
public record Undoing(@Nullable Failure cause, @Nullable Integer index) {
  /** As {@code on_failure} reads it. */
  @Since(Formats.SIXTH)
  public record Failure(String step, String reason) {}
}
