package dev.forkline.coordinator.catalog;

import org.jspecify.annotations.Nullable;

/**
 * Who changed what.
 *
 * @param command the {@link Command#id}, by which a repeat is recognised
 * @param namespace null for a change to the cluster
 */
public record AuditEntry(
    long revision,
    String command,
    long at,
    String by,
    @Nullable String namespace,
    String action,
    boolean created) {}
