package dev.forkline.bench.workload;

/**
 * What a read's answer follows beside its arguments, in a workload with {@code changes}.
 *
 * @param millis the workload's time when the call reached its tool
 * @param writes how many writes that can change a reading its service had had by then
 */
public record ReadMoment(long millis, long writes) {}
