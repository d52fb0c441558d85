package dev.forkline.core.shard.requests;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.port.Workers;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.turns.StepWrite;
import dev.forkline.core.shard.turns.WriteInTurn;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.model.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a person where a workflow's next step stands. */
final class NextSteps {
  private NextSteps() {}

  /** Null if the leader is ahead of its log, or it would tell of steps not yet committed. */
  static @Nullable NextStep of(Context context, @Nullable Run run, Progress committed) {
    if (run != null && !run.isOver() && committed.undoing() != null) {
      return ofUndo(context, run, committed);
    }
    if (run == null
        || !run.takesSteps()
        || run.prefix().isWhole()
        || run.prefix().length() != committed.nextStep()) {
      return null;
    }
    if (run.prefix().runbook().groupOf(run.prefix().next()) != null) {
      return NextMembers.of(run, committed, step -> obstacle(context.node.workers(), run, step));
    }
    if (run.progress().items().size() != committed.items().size()) {
      return null;
    }
    Step step = run.prefix().next();
    String tool = step.tool();
    WriteInTurn write = run.writes().isEmpty() ? null : run.writes().getFirst();
    // After a restore, the key and the time that matter are the old cluster's, which are not known.
    Doubt doubt = committed.doubt();
    boolean restored = doubt != null && doubt.restored() != null;
    boolean listed = write != null && write.items() != null;
    return tool == null
        ? null
        : new NextStep(
            step.id(),
            tool,
            committed.status() == Status.RUNNING
                ? obstacle(context.node.workers(), run, step)
                : null,
            write != null && listed ? Integer.valueOf(write.rows()) : null,
            write == null || restored ? null : write.write().sending(),
            committed.status() == Status.IN_DOUBT
                ? committed.neededOf(step, write == null ? committed.items().size() : write.row())
                : List.of(),
            write != null && listed ? Integer.valueOf(write.row()) : null,
            null);
  }

  private static @Nullable NextStep ofUndo(Context context, Run run, Progress committed) {
    if (run.writes().isEmpty() || run.progress().items().size() != committed.items().size()) {
      return null;
    }
    StepWrite write = run.writes().getFirst().write();
    Step step = write.step();
    Doubt doubt = committed.doubt();
    return new NextStep(
        step.id(),
        requireNonNull(step.tool()),
        committed.status() == Status.RUNNING ? obstacle(context.node.workers(), run, step) : null,
        null,
        doubt != null && doubt.restored() != null ? null : write.sending(),
        List.of(),
        null,
        null);
  }

  private static NextStep.@Nullable Obstacle obstacle(Workers workers, Run run, Step step) {
    Prefix prefix = run.prefix();
    String namespace = prefix.submission().key().namespace();
    if (!workers.groupFor(namespace, prefix.tool(step)).hasTaker()) {
      return NextStep.Obstacle.NO_WORKER;
    }
    return run.claim() == null ? null : NextStep.Obstacle.SHARED_KEY;
  }
}
