package dev.forkline.core.state;

/**
 * A write whose outcome is unknown. With a shared key, {@code write} may be another workflow's.
 *
 * @param senderStopped whether it is certain that no worker will still send it
 */
public record Doubt(WriteId write, int attempt, boolean senderStopped, String reason) {}
