package dev.forkline.bench.audit;

import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.tools.CallRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the audit of one workflow found.
 *
 * @param committed the calls whose replies the workflow committed, in step order
 * @param sharedWrites how many of its writes another workflow made
 * @param sharedReads how many of its reads are shown as shared
 * @param late null unless it has neither ended nor fallen into doubt
 */
public record Verdict(
    SerialRun expected,
    List<CallRecord> committed,
    int sharedWrites,
    int sharedReads,
    List<String> problems,
    @Nullable Late late) {

  /** How far a workflow had come, and what it may still write. */
  public record Late(String progress, AllowedWrites writes) {}
}
