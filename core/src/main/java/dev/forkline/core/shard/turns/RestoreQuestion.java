package dev.forkline.core.shard.turns;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks a person whether the history that a restore has lost took back a workflow's applied writes.
 * The doubt of its next write carries the question. With no write left, it is this turn: an
 * approval before the workflow's end.
 */
final class RestoreQuestion implements Turn {
  private final TurnHost host;
  private final Phase.Approving phase;
  private Request.@Nullable Decide word;

  private RestoreQuestion(TurnHost host, Phase.Approving phase) {
    this.host = host;
    this.phase = phase;
  }

  /** Null unless a workflow that has no step left has yet to be asked. */
  static @Nullable Turn beforeTheEnd(Context context, TurnHost host) {
    String question = about(context, host, null);
    if (question == null || host.progress().stop() != null) {
      return null;
    }
    return new RestoreQuestion(
        host,
        host.progress().phase() instanceof Phase.Approving logged
            ? logged
            : new Phase.Approving(
                host.prefix().undoable().getLast(),
                "It was restored, and " + question + ". Approve to complete it.",
                context.now(),
                Alarms.NEVER));
  }

  /**
   * Null if there is nothing to ask.
   *
   * @param unlogged a step whose write the old cluster may have made, and so undone too
   */
  static @Nullable String about(Context context, TurnHost host, @Nullable Step unlogged) {
    Restore restore = context.node.catalog().restore();
    Progress progress = host.progress();
    if (restore == null
        || host.isCleared()
        || progress.undoing() != null
        || progress.wasCancelledPlainly()) {
      return null;
    }
    var steps = new LinkedHashSet<String>();
    if (!host.prefix().wasResolvedAfter(restore.at())) {
      steps.addAll(undoable(host.prefix(), progress.items()));
    }
    if (unlogged != null && unlogged.undo() != null) {
      steps.add(unlogged.id());
    }
    return steps.isEmpty()
        ? null
        : Doubt.undoQuestion(String.join(", ", steps))
            + (progress.asksUndo() ? "" : ", and if so cancel the workflow with undo");
  }

  private static List<String> undoable(Prefix prefix, List<StepRecord> items) {
    Runbook runbook = prefix.runbook();
    Stream<String> begun =
        items.stream()
            .filter(item -> item.output() != null)
            .map(StepRecord::id)
            .filter(id -> runbook.steps().get(runbook.indexOf(id)).undo() != null);
    return Stream.concat(prefix.undoable().stream(), begun).toList();
  }

  @Override
  public boolean take(Request request) {
    if (word == null && request instanceof Request.Decide it && it.step().equals(phase.step())) {
      word = it;
      host.wake();
      return true;
    }
    return false;
  }

  @Override
  public Nature nature() {
    return Nature.AWAITS_WORD;
  }

  @Override
  public Verdict poll() {
    return word == null ? new Verdict.Pending(phase) : new Verdict.Answered(word);
  }
}
