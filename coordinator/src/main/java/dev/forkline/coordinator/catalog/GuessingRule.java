package dev.forkline.coordinator.catalog;

import dev.forkline.core.port.Catalog;

/** An operator's guessing setting for one level. */
public record GuessingRule(Level level, Catalog.Guessing setting, String by, long at) {}
