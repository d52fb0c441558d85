package dev.forkline.core.speculation;

import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.model.Step;

/** Works out, step by step, how much longer a workflow would have taken without guesses. */
final class ParallelEstimate {
  private final GuessableFacets wiring;
  private final long startedAt;

  /** By step, from the start: when real results gave its output, and when they would have. */
  private final long[] sureAfter;

  private final long[] parallelAfter;
  private long confirmedAfter;
  private long parallelConfirmedAfter;

  ParallelEstimate(GuessableFacets wiring, int steps, long startedAt) {
    this.wiring = wiring;
    this.startedAt = startedAt;
    sureAfter = new long[steps];
    parallelAfter = new long[steps];
  }

  /** Takes in the next step, and returns by how much the lead over {@code parallel} grew. */
  double confirmed(Step step, StepRecord record) {
    StepRecord.Timing timing = record.timing();
    boolean skipped = record.result() == StepRecord.Result.SKIPPED;
    long lead = parallelConfirmedAfter - confirmedAfter;
    int index = step.index();
    confirmedAfter = Math.max(confirmedAfter, timing.confirmedAt() - startedAt);
    if (skipped || wiring.of(index).early) {
      for (int earlier : skipped ? step.conditionDependencies() : step.dependencies()) {
        follow(index, earlier);
      }
      if (!skipped) {
        for (int barrier : wiring.of(index).barriers) {
          follow(index, barrier);
        }
        // A call that left after it was sure has queued or been retried, as it would in parallel.
        long began = Math.clamp(timing.sentAt() - startedAt, 0, sureAfter[index]);
        long replied = Math.max(0, timing.repliedAt() - startedAt);
        parallelAfter[index] += replied - began;
        sureAfter[index] = Math.max(sureAfter[index], replied);
      }
    } else {
      sureAfter[index] = confirmedAfter;
      parallelAfter[index] = confirmedAfter + lead;
    }
    parallelConfirmedAfter =
        Math.max(confirmedAfter, Math.max(parallelConfirmedAfter, parallelAfter[index]));
    return parallelConfirmedAfter - confirmedAfter - lead;
  }

  private void follow(int step, int earlier) {
    sureAfter[step] = Math.max(sureAfter[step], sureAfter[earlier]);
    parallelAfter[step] = Math.max(parallelAfter[step], parallelAfter[earlier]);
  }
}
