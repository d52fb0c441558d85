package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.port.Catalog;
import org.jspecify.annotations.Nullable;

/** An operator's guessing setting for one level. */
public record GuessingRule(
    Level level,
    Catalog.Guessing setting,
    String by,
    long at,
    @Since(Formats.SECOND) @Nullable Boolean byTenant)
    implements Control {}
