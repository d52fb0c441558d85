package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * What a workflow knows of its lock. One that has won it holds it until its own end is committed.
 *
 * @param skippedFor the holder on whose account it has completed with no steps
 */
@Since(Formats.SIXTH)
public record LockStanding(String key, @Nullable Long wonAt, @Nullable String skippedFor) {}
