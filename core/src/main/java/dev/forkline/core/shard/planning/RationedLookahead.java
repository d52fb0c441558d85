package dev.forkline.core.shard.planning;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.reads.WorkflowReads;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.speculation.Outlook;
import dev.forkline.core.speculation.Planner;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.model.Step;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a planner to a ration, and fences it in. A workflow whose guesses cost more than that, or
 * whose planner throws, goes without them. A planner changes nothing, so that is always safe.
 */
public final class RationedLookahead implements Planner.Lookahead {
  private final Context context;
  private final RunOutlook outlook;
  private Planner.@Nullable Lookahead planner;

  public RationedLookahead(Context context, Prefix prefix, WorkflowReads reads) {
    this.context = context;
    outlook = new RunOutlook(context, prefix, reads);
    fenced(() -> planner = context.node.planner().open(outlook));
  }

  @Override
  public Planner.Plan plan(long now) {
    return requireNonNullElse(ask(it -> rationed(() -> it.plan(now))), Planner.Plan.NOTHING);
  }

  @Override
  public void confirmed(Step step, StepRecord record, List<Outlook.Call> calls, long now) {
    ask(
        it ->
            rationed(
                () -> {
                  it.confirmed(step, record, calls, now);
                  return step;
                }));
  }

  @Override
  public void sleepsUntil(long time) {
    ask(
        it -> {
          it.sleepsUntil(time);
          return null;
        });
  }

  @Override
  public @Nullable Integer refuterOf(Version version) {
    return ask(it -> it.refuterOf(version));
  }

  @Override
  public void close(long now) {
    ask(
        it -> {
          it.close(now);
          return null;
        });
  }

  private <T> @Nullable T ask(Function<Planner.Lookahead, @Nullable T> question) {
    Planner.Lookahead sound = planner;
    return sound == null ? null : fenced(() -> question.apply(sound));
  }

  private <T> @Nullable T fenced(Supplier<@Nullable T> work) {
    try {
      return work.get();
    } catch (UncheckedIOException storesFailure) {
      throw storesFailure; // The shard must move to a replica that can be read.
    } catch (RuntimeException | StackOverflowError bug) {
      planner = null;
      context.node.planner().onFailed(outlook.submission(), bug);
      return null;
    }
  }

  private <T> T rationed(Supplier<T> work) {
    WorkRation ration = context.node.timeshare().ration();
    T result = ration.feed(work);
    if (ration.hasRunOut()) {
      outlook.markTooDear();
    }
    return result;
  }
}
