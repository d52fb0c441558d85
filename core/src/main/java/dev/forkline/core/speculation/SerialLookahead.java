package dev.forkline.core.speculation;

import dev.forkline.core.speculation.Planner.Plan;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.model.Step;
import java.util.List;

/** Starts nothing before its turn. */
enum SerialLookahead implements Planner.Lookahead {
  INSTANCE;

  @Override
  public Plan plan(long now) {
    return Plan.NOTHING;
  }

  @Override
  public void confirmed(Step step, StepRecord record, List<Outlook.Call> calls, long now) {}

  @Override
  public void close(long now) {}
}
