package dev.forkline.core.shard;

import dev.forkline.core.protocol.Version;
import dev.forkline.core.speculation.Outlook;
import dev.forkline.core.speculation.Planner;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.expression.Ration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds a planner to a ration. A workflow whose guesses cost more than that goes without them. */
final class RationedLookahead implements Planner.Lookahead {
  private final Context context;
  private final RunOutlook outlook;
  private final Planner.Lookahead planner;

  RationedLookahead(Context context, Prefix prefix, Reads reads) {
    this.context = context;
    outlook = new RunOutlook(context, prefix, reads);
    planner = context.node.planner().open(outlook);
  }

  @Override
  public Planner.Plan plan(long now) {
    return rationed(() -> planner.plan(now));
  }

  @Override
  public void confirmed(Step step, StepRecord record, List<Outlook.Call> calls, long now) {
    rationed(
        () -> {
          planner.confirmed(step, record, calls, now);
          return step;
        });
  }

  @Override
  public @Nullable Integer refuterOf(Version version) {
    return planner.refuterOf(version);
  }

  @Override
  public void close(long now) {
    planner.close(now);
  }

  private <T> T rationed(Supplier<T> work) {
    Ration ration = context.node.timeshare().ration();
    T result = ration.feed(work);
    if (ration.hasRunOut()) {
      outlook.markTooDear();
    }
    return result;
  }
}
