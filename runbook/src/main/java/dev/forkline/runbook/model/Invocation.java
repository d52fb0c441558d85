package dev.forkline.runbook.model;

import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * One call that a step asks for.
 *
 * @param args as they were written, or in the original dialect with their keys sorted
 * @param sharedKey the value of the step's {@code idempotency_key}, if it has one
 */
public record Invocation(Json args, @Nullable String sharedKey) {}
