package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A doubt under the step, index and attempt by which a person resolves it.
 *
 * @param index set for an item of an {@code at_once}, and for the undo of any item
 * @param offset what {@link Progress.Numbering} has added to its attempt
 */
@Since(Formats.FOURTH)
public record ShownDoubt(String step, @Nullable Integer index, Doubt doubt, int offset) {
  /** With its attempt as the write itself counts it. */
  public Doubt ofWrite() {
    return doubt.plus(-offset);
  }

  /** Undos go one at a time, so a person need not name their items. */
  public boolean isAt(String otherStep, @Nullable Integer otherIndex) {
    return step.equals(otherStep)
        && (Objects.equals(index, otherIndex) || (otherIndex == null && doubt.write().isUndo()));
  }
}
