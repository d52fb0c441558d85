package dev.forkline.core.shard.requests;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.history.AnswerPlan;
import dev.forkline.core.history.StoredValues;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.progress.ResumeIds;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.workflow.RunParts;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.state.Migrations;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts a failed workflow again at its failed step. The new id follows from the old one, so
 * however often that is asked, the remaining writes belong to one workflow.
 */
final class Resumption {
  /** Within this time the new workflow's id is certain to be still taken. */
  private static final long WITHIN_MILLIS = Program.RESUME_MILLIS;

  private static final long MAX_INHERITED_BYTES = 16 << 20;

  /** With the steps, they must fit one entry of the log. */
  private static final long MAX_ITEMS_BYTES = 32 << 20;

  private Resumption() {}

  static Reply of(Request.Resume resume, RunParts parts, Watchers watchers) {
    try {
      return attempt(resume, parts, watchers.plan(resume.key(), 0, false));
    } catch (StoredValues.GoneException e) {
      return new Reply.Expired(Status.FAILED);
    }
  }

  private static Reply attempt(Request.Resume resume, RunParts parts, @Nullable AnswerPlan plan) {
    Context context = parts.context();
    Reply state =
        plan == null
            ? Watchers.notFound(resume.key())
            : plan.read(context.store, MAX_INHERITED_BYTES);
    if (!(state instanceof Reply.Found(var from, var progress, var committed, _, _))) {
      return state;
    }
    if (!(progress.phase() instanceof Phase.Ended ended) || ended.status() != Status.FAILED) {
      return ClientRequests.conflict("Only a failed workflow can be resumed.");
    }
    if (!progress.undone().isEmpty()) {
      return ClientRequests.conflict(
          "It had writes to undo, so its steps no longer stand. Start a new workflow.");
    }
    Program program = context.programOf(from);
    if (program == null || context.now() - ended.at() > WITHIN_MILLIS) {
      return ClientRequests.conflict("It failed more than 23 hours ago. Start a new workflow.");
    }

    List<StepRecord> steps = committed.stream().takeWhile(step -> !step.endsWorkflow()).toList();
    if (progress.stop() != null
        && !steps.isEmpty()
        && Migrations.wasCutShort(from, steps.getLast())) {
      return ClientRequests.conflict(
          "Step \"%s\" has writes unsent, and no record of its items. Start a new workflow."
              .formatted(steps.getLast().id()));
    }
    for (WriteDriver orphan : parts.writes().of(from.key())) {
      String step = orphan.order().id().step();
      if (!orphan.state().detached()
          && !orphan.state().stage().isAbandoned()
          && steps.stream().noneMatch(kept -> kept.id().equals(step))) {
        return ClientRequests.conflict(
            "Step \"%s\" has sent a write that it does not show. Start a new workflow."
                .formatted(step));
      }
    }
    if (ended.hidesWrites()) {
      return ClientRequests.conflict(
          "It may have sent a write that a resume would repeat. Start a new workflow.");
    }
    if (steps.stream().mapToLong(StepRecord::bytes).sum() > MAX_INHERITED_BYTES) {
      return ClientRequests.conflict("Its steps hold more than 16 MiB. Start a new workflow.");
    }
    if (progress.bytes() > MAX_ITEMS_BYTES) {
      return ClientRequests.conflict(
          "Its failed step holds more than 32 MiB. Start a new workflow.");
    }
    var values = new StoredValues(context.store, from);
    Submission whole = values.load(from);
    var submit =
        new Request.Submit(
                new WorkflowKey(from.key().namespace(), ResumeIds.next(from)),
                from.runbook(),
                whole.input(),
                from.mode(),
                from.dryRun(),
                resume.by(),
                from.traceParent())
            .withPriority(Priority.of(from.priority()));

    // The cluster of a backup may have resumed it too.
    boolean cleared =
        context.isCleared(progress.clearedFor())
            && !progress.hasUnaskedMember(context.node.catalog().restore());
    return new Reply.Elsewhere(
        new Request.Inherit(
            cleared ? submit : submit.asPossibleRepeat(),
            whole,
            program,
            values.load(steps),
            values.load(
                progress.items().stream().filter(item -> isInherited(item, steps)).toList()),
            values.load(requireNonNull(plan).progress().withItems(List.of())).signals()),
        null);
  }

  /** A group logs its failed and unsent members too, and those are sent again. */
  private static boolean isInherited(StepRecord item, List<StepRecord> steps) {
    return item.item() == null
        || (!item.endsWorkflow() && steps.stream().noneMatch(step -> step.id().equals(item.id())));
  }
}
