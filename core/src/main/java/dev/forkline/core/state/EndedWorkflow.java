package dev.forkline.core.state;

/**
 * A workflow whose id is still taken, with or without its history.
 *
 * @param number rises with each ending in one replica's store
 */
public record EndedWorkflow(long number, WorkflowKey key, String runbook, long startedAt) {}
