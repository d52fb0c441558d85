package dev.forkline.faults.record;

/**
 * A definition of the runbook that is revised.
 *
 * @param doubled whether an attempt to define it got no answer, and so may take effect at any later
 *     time
 */
public record Edition(int number, long asked, long answered, boolean doubled) implements Entry {}
