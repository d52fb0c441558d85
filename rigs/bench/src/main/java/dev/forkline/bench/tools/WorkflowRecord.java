package dev.forkline.bench.tools;

import java.util.List;

/** The calls that a workflow has made so far, and the receipt that has the server forget them. */
public record WorkflowRecord(List<CallRecord> calls, Receipt receipt) {

  /**
   * Names the first {@code count} calls of one history, so that a receipt that comes twice or late
   * can hide no other call.
   */
  public record Receipt(long history, int count) {}
}
