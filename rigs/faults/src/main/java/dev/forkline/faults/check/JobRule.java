package dev.forkline.faults.check;

import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.JobEnd;
import dev.forkline.faults.record.Rule;
import java.util.List;

/** Only its worker knows a job's id, so only the loss of that worker may leave a job behind. */
record JobRule(List<JobEnd> jobs, List<Fault> faults, Verdict verdict) {
  void check() {
    for (JobEnd job : jobs) {
      verdict.tally("jobs: " + job.how());
      verdict.check(
          Rule.JOB_IS_FOLLOWED,
          job.how() != JobEnd.How.ABANDONED
              || faults.stream()
                  .anyMatch(
                      fault ->
                          partsWorkerFromTool(fault) && fault.overlaps(job.submitted(), job.at())),
          job::toString);
    }
  }

  /** No cut here is between the two. A pause can lose the reply that has the job's id. */
  private static boolean partsWorkerFromTool(Fault fault) {
    return fault.slowsTools() || (fault.losesWorkers() && !fault.kind().startsWith("ISOLATE"));
  }
}
