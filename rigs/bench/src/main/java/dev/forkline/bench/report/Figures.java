package dev.forkline.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * What happened to the workflows that arrived in some span of time, in one mode.
 *
 * @param waits from the scheduled arrival until the client saw the end, without workflows in doubt
 * @param toolSum the tools' own latencies, added up along each serial run
 * @param ceiling the wait with every guess right and no overhead
 * @param gaps from one committed reply until the next committed call reached its tool
 * @param confirmedQueueing how long calls not marked speculative waited for a slot in a tool
 * @param lag how late the load generator began each submission
 * @param calls attempts that reached a tool, the refused ones too
 */
public record Figures(
    long workflows,
    @JsonProperty("wait") Spread waits,
    Spread firstWrite,
    Spread toolSum,
    Spread ceiling,
    Spread ceilingFirstWrite,
    Spread gaps,
    Spread confirmedQueueing,
    Spread lag,
    long calls,
    long speculativeCalls,
    long refusals,
    long confirmedRefusals,
    long sharedWrites,
    long sharedReads,
    double toolSeconds) {

  @JsonProperty("calls_per_workflow")
  public double callsPerWorkflow() {
    return (double) calls / Math.max(1, workflows);
  }

  @JsonProperty("tool_seconds_per_workflow")
  public double toolSecondsPerWorkflow() {
    return toolSeconds / Math.max(1, workflows);
  }
}
