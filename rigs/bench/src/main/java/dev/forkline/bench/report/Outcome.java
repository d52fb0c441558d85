package dev.forkline.bench.report;

import dev.forkline.bench.audit.Verdict;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.Arrival;
import java.util.List;

/**
 * One audited workflow.
 *
 * @param due when it was scheduled to arrive
 * @param began when its submission began
 * @param ended when the client saw it end, or fall into doubt
 */
public record Outcome(
    Arrival arrival,
    long due,
    long began,
    long ended,
    boolean doubted,
    List<CallRecord> calls,
    Verdict verdict) {}
