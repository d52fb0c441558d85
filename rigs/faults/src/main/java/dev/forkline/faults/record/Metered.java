package dev.forkline.faults.record;

/** A call at the tool that declares a {@code max_rate}. */
public record Metered(long arrived) implements Entry {}
