package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/** The calls that all namespaces together may have open at one host and port. */
@Since(Formats.SECOND)
public record ServerLimit(String server, int maxConcurrency, String by, long at) {}
