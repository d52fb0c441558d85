package dev.forkline.core.speculation;

import dev.forkline.core.protocol.Version;
import dev.forkline.runbook.model.Ordering;
import java.util.List;

/**
 * Plans a workflow that has not been submitted: the reads before its first write, wait, approval or
 * poll, as far as real results lead. It makes no guess, since nobody is waiting yet.
 */
public final class FirstReads {
  private final RealPath real;
  private final int end;

  public FirstReads(Outlook outlook) {
    real = new RealPath(outlook);
    end = Ordering.preparableSteps(outlook::tool, outlook.runbook()).size();
  }

  /** Takes in the results that have landed, and returns the reads that have none yet. */
  public List<Version> missing() {
    return real.advance(0, end).stream().map(Planner.Want::version).toList();
  }
}
