package dev.forkline.coordinator.catalog;

/** No write at this level is released until an operator lifts the hold. */
public record Hold(Level level, String reason, String by, long at) {}
