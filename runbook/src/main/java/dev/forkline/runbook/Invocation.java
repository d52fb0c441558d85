package dev.forkline.runbook;

import org.jspecify.annotations.Nullable;

/**
 * One call that a step asks for.
 *
 * @param args canonical, so that equal arguments name the same version
 * @param sharedKey the value of the step's {@code idempotency_key}, if it has one
 */
public record Invocation(Json args, @Nullable String sharedKey) {}
