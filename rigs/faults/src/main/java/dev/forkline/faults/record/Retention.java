package dev.forkline.faults.record;

/** For how long the cluster was told to keep ended workflows, if that is shorter than the run. */
public record Retention(long micros) implements Entry {}
