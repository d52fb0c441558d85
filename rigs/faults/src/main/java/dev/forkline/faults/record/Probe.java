package dev.forkline.faults.record;

/** A look at the cluster as a whole, such as its processes, logs or counters. */
public record Probe(Rule rule, long at, boolean held, String detail) implements Entry {}
