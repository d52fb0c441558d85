package dev.forkline.core.shard.planning;

import dev.forkline.core.port.Admission;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.reads.WorkflowReads;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.OffThreadEvals;
import dev.forkline.core.speculation.Outlook;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.tool.Tool;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shows a planner one workflow, and lets it change nothing. */
public final class RunOutlook implements Outlook {
  private final Context context;
  private final Prefix prefix;
  private final WorkflowReads reads;
  private final BitSet tooLarge = new BitSet(0);
  private boolean tooDear;

  public RunOutlook(Context context, Prefix prefix, WorkflowReads reads) {
    this.context = context;
    this.prefix = prefix;
    this.reads = reads;
  }

  void markTooDear() {
    tooDear = true;
  }

  @Override
  public boolean isTooDear() {
    return tooDear;
  }

  @Override
  public double busyness(Tool tool) {
    return context.node.gate().busyness(submission().key().namespace(), tool, context.now());
  }

  @Override
  public Admission.Luxury luxury() {
    return context.node.admission().luxury(prefix.submission());
  }

  @Override
  public <T> @Nullable T workOut(Step step, Object what, Class<T> type, Supplier<T> work) {
    OffThreadEvals offThreadEvals = reads.offThreadEvals();
    T result =
        tooLarge.get(step.index()) ? null : offThreadEvals.get(step.index(), what, type, work);
    // A planner keeps what a step asks for, and with no room for that it waits for the step's turn.
    if (result instanceof Demand.Calls calls
        && !offThreadEvals.mayKeep(step.index(), ArgsPortions.bytesOf(calls))) {
      tooLarge.set(step.index());
      offThreadEvals.drop(step.index(), what);
      return null;
    }
    return result;
  }

  @Override
  public Submission submission() {
    return prefix.submission();
  }

  @Override
  public Runbook runbook() {
    return prefix.runbook();
  }

  @Override
  public Tool tool(Step step) {
    return prefix.tool(step);
  }

  @Override
  public Tool pinnedTool(Step step) {
    return prefix.pinnedTool(step);
  }

  @Override
  public long toolsEdition() {
    return context.node.catalog().edition();
  }

  @Override
  public int turn() {
    return prefix.length();
  }

  @Override
  public Scope scope() {
    return prefix.scope();
  }

  @Override
  public Version version(Step step, Json args) {
    return prefix.version(step, args, 0);
  }

  @Override
  public Collection<? extends Outlook.Call> calls() {
    return reads.calls();
  }

  @Override
  public Outlook.@Nullable Call call(Version version) {
    return reads.find(version);
  }
}
