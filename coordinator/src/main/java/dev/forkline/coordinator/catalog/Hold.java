package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** No write at this level is released until an operator lifts the hold. */
public record Hold(
    Level level,
    String reason,
    String by,
    long at,
    @Since(Formats.SECOND) @Nullable Boolean byTenant)
    implements Control {
  /** Who holds the writes of a cluster that has just been restored. */
  public static final String BY_RESTORE = "restore";

  /** How a level's hold differs from a {@link Command#expectedHold}; null if it does not. */
  public static @Nullable String unlike(@Nullable Long expected, Level level, List<Hold> holds) {
    Hold now = holds.stream().filter(hold -> hold.level().equals(level)).findFirst().orElse(null);
    if (expected == null || expected == (now == null ? 0 : now.at())) {
      return null;
    }
    return now == null
        ? "The writes of %s have been released meanwhile.".formatted(level)
        : "%s has held the writes of %s meanwhile. Look at that hold first."
            .formatted(now.by(), level);
  }
}
