package dev.forkline.core.speculation;

import dev.forkline.core.speculation.Planner.Plan;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.model.Step;
import java.util.List;

/** Starts each read as soon as real results give its condition and arguments. */
record ParallelLookahead(RealPath real) implements Planner.Lookahead {
  @Override
  public Plan plan(long now) {
    return new Plan(real.advance(), Long.MAX_VALUE);
  }

  @Override
  public void confirmed(Step step, StepRecord record, List<Outlook.Call> calls, long now) {
    real.confirm(step);
  }

  @Override
  public void close(long now) {}
}
