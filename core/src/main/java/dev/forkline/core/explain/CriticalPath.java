package dev.forkline.core.explain;

import java.util.List;

/**
 * How long a runbook takes at best, and the chain of steps that sets that time.
 *
 * @param path the critical path's step ids
 */
public record CriticalPath(long time, List<String> path) {}
