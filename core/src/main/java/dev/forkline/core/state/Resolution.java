package dev.forkline.core.state;

/** A person's word on a write that was in doubt. */
public record Resolution(String by, long at, boolean applied, boolean forced) {}
