package dev.forkline.faults.record;

/** How long a workflow that needs no tool took, for a client that asked every coordinator. */
public record Wait(String workflow, long began, long ended) implements Entry {}
