package dev.forkline.core.speculation;

import java.util.List;

/**
 * What a node has learned about one step. It holds no guessed value.
 *
 * @param results how many real results the predictor has seen, from all coordinators
 * @param accuracy the recent share of results that the first guess got right, from 0 to 1, for the
 *     part that is hardest to guess
 * @param medianMillis the tool's usual time for this step
 */
public record StepStatistics(
    String runbook,
    String step,
    long results,
    double accuracy,
    long medianMillis,
    List<Part> parts) {

  /** What a later step asks of the output, which is guessed by itself. */
  public record Part(String uses, long results, double accuracy) {}
}
