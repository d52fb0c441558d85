package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/** No write at this level is released until an operator lifts the hold. */
public record Hold(
    Level level,
    String reason,
    String by,
    long at,
    @Since(Formats.SECOND) @Nullable Boolean byTenant)
    implements Control {}
