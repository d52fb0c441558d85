package dev.forkline.faults.record;

/** A time in which every worker of the pool was dead, or had yet to dial since its start. */
public record PoolOutage(long began, long ended) implements Entry {}
