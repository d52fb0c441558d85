package dev.forkline.coordinator.catalog;

import dev.forkline.runbook.Json;

/**
 * One version of a definition.
 *
 * @param version counts from 1, and grows only when the source changes
 */
public record Definition(int version, Json source, String by, long at) {}
