package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * Which of a namespace's workflows go first when there is too little room, the most urgent listed
 * first. Records hold null for {@link #NORMAL}, which is all that the first format knows.
 */
@Since(Formats.SECOND)
public enum Priority {
  HIGH,
  NORMAL,
  LOW;

  public static Priority of(@Nullable Priority recorded) {
    return recorded == null ? NORMAL : recorded;
  }

  public @Nullable Priority recorded() {
    return this == NORMAL ? null : this;
  }
}
