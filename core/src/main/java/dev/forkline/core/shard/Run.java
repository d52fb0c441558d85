package dev.forkline.core.shard;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.speculation.Planner;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One live workflow. It is the serial run: it evaluates the next step on the confirmed prefix,
 * waits for that step's {@link Turn} to settle, logs it, and goes on. Speculation only means that a
 * turn's results are often there already.
 */
final class Run {
  private static final long MAX_HISTORY_BYTES = 192 << 20;

  private final Services services;
  private final Context context;
  private final Prefix prefix;
  private final Reads reads;
  private final Warming warming;
  private final Planner.Lookahead lookahead;
  private final Alarms.Alarm alarm;
  private final Runnable onEndCommitted;

  /** One for each step that is known to be committed; 0 for those of earlier leaders. */
  private final List<Long> committedAt;

  private Progress progress;
  private @Nullable Turn turn;
  private @Nullable Doubt noticed;
  private Progress.@Nullable Numbering numbering;
  private long turnAt;
  private boolean awake;
  private boolean hurried;
  private boolean over;

  Run(Services services, Prefix prefix, Progress progress, Runnable onEndCommitted) {
    this.services = services;
    this.context = services.context();
    this.prefix = prefix;
    this.progress = progress;
    this.onEndCommitted = onEndCommitted;
    committedAt = new ArrayList<>(Collections.nCopies(prefix.length(), 0L));
    noticed = progress.doubt();
    numbering = progress.numbering();
    alarm = context.alarms.make(this::wake);
    warming = new Warming(context);
    reads = new Reads(this, services, prefix);
    lookahead = context.node.planner().open(new RunOutlook(prefix, reads));
  }

  /** Has the workflow look at itself again before this event is over. */
  void wake() {
    if (!awake) {
      awake = true;
      context.soon(this::advance);
    }
  }

  void wakeAt(long time) {
    alarm.ringBy(time);
  }

  private void advance() {
    awake = false;
    alarm.clear();
    while (!over && takeTurn()) {
      context.journal.boundary();
    }
    if (!over && progress.stop() == null && !services.attempts().isAdopting()) {
      Planner.Plan plan = lookahead.plan(context.now());
      plan.wants().forEach(reads::start);
      if (turn instanceof ReadTurn && !prefix.submission().dryRun()) {
        warming.prepare(prefix);
      }
      wakeAt(Math.max(plan.againAt(), context.now() + 1));
    }
  }

  /** Returns whether the workflow moved on. */
  private boolean takeTurn() {
    checkDeadline();
    if (prefix.isWhole()) {
      finish();
      return false;
    }
    if (turn == null) {
      turn = begin(new Entry(context, prefix.next()));
    }
    switch (progress.stop() == null ? turn.poll() : turn.stop()) {
      case Turn.Verdict.Pending(Phase phase) -> enter(phase);
      case Turn.Verdict.Abandoned() -> endStopped();
      case Turn.Verdict.Confirmed(StepRecord record, List<Call> calls) -> {
        confirm(record, calls);
        return true;
      }
    }
    return false;
  }

  private Turn begin(Entry entry) {
    turnAt = entry.turnAt();
    Step step = entry.step();
    return switch (step.evaluate(prefix.scope())) {
      case Demand.Skip() -> () -> new Turn.Verdict.Confirmed(entry.skipped());
      case Demand.Invalid(String error) ->
          () -> new Turn.Verdict.Confirmed(entry.failed(null, error, entry.timing()));
      case Demand.Wait wait -> new WaitTurn(this, entry, wait);
      case Demand.Approval approval -> new ApprovalTurn(this, entry, approval);
      case Demand.Calls calls when prefix.isRead(step) -> new ReadTurn(this, entry, calls);
      case Demand.Calls calls when prefix.submission().dryRun() && !calls.items().isEmpty() ->
          () -> endDryRun(step, calls.items().getFirst());
      case Demand.Calls calls -> new WriteTurn(this, entry, calls, services.writes());
    };
  }

  private void confirm(StepRecord record, List<Call> calls) {
    Step step = prefix.next();
    Submission submission = prefix.submission();
    boolean failed = record.endsWorkflow();
    context.journal.record(
        new Fact.StepCommitted(submission.key(), step.index(), record), record.bytes());
    context.journal.eventually(
        () -> {
          committedAt.add(context.now());
          observe(new Effect.Observation.StepCommitted(record, step.tool()));
        });
    boolean plain = calls.size() == 1 && Objects.equals(calls.getFirst().output(), record.output());
    prefix.extend(record, plain ? calls.getFirst().view() : null);
    turn = null;
    numbering = null;
    // A failed step keeps its items, so that resuming it repeats none of their writes.
    List<StepRecord> items = failed ? progress.items() : List.of();
    update(prefix.length(), Phase.RUNNING, items, progress.stop());
    lookahead.confirmed(step, record, List.copyOf(calls), context.now());
    reads.retire(step.index(), calls);
    if (failed && isCancelled()) {
      endStopped();
    } else if (failed) {
      fail(step.id(), "step " + step.id() + " failed: " + record.error());
    } else if (prefix.bytes() > MAX_HISTORY_BYTES) {
      fail(step.id(), "its steps hold more than " + MAX_HISTORY_BYTES + " bytes together");
    }
  }

  /** Logs one finished write of a {@code for_each} step. */
  void addItem(StepRecord item) {
    var items = new ArrayList<>(progress.items());
    items.add(item);
    update(progress.committed(), Phase.RUNNING, List.copyOf(items), progress.stop());
  }

  /** Whether the step is committed. If not, that is hurried, and the workflow is woken for it. */
  boolean awaitCommit(int step) {
    if (step >= committedAt.size() && !hurried) {
      hurried = true;
      context.journal.then(
          () -> {
            hurried = false;
            wake();
          });
    }
    return step < committedAt.size();
  }

  /** Releases no further write. The workflow ends once those already released are settled. */
  void stop(@Nullable String by) {
    // A cancel outranks a deadline that has passed, since it stops the notices too.
    if (!over && !isCancelled()) {
      var stop = new Progress.Stop(by, context.now());
      update(progress.committed(), progress.phase(), progress.items(), stop);
      for (Delivery delivery : services.writes().of(prefix.submission().key())) {
        if (by != null || !Notices.isNotice(delivery.order().id())) {
          delivery.halt();
        }
      }
      wake();
    }
  }

  private void checkDeadline() {
    long allowed = prefix.runbook().deadlineMillis();
    if (allowed > 0 && progress.stop() == null && !prefix.isWhole()) {
      long deadline = prefix.submission().startedAt() + allowed;
      if (context.now() >= deadline) {
        stop(null);
      } else {
        wakeAt(deadline);
      }
    }
  }

  void noticeDoubt(String step, Doubt doubt) {
    boolean known =
        noticed != null
            && noticed.write().equals(doubt.write())
            && noticed.attempt() == doubt.attempt();
    if (!known && !isCancelled()) {
      noticed = doubt;
      Notices.send(services, prefix, prefix.runbook().onDoubt(), step, doubt.reason());
    }
  }

  /** The phase that shows this doubt. */
  Phase doubting(String step, Doubt doubt) {
    numbering = Progress.Numbering.next(numbering, doubt);
    return new Phase.Doubting(step, doubt.plus(numbering.offset()));
  }

  private boolean isCancelled() {
    return progress.stop() != null && progress.stop().by() != null;
  }

  private void finish() {
    if (isCancelled()) {
      endStopped();
      return;
    }
    Evaluated output = prefix.runbook().output(prefix.scope());
    if (output.value() == null) {
      fail("output", "output failed: " + output.error());
    } else {
      end(Status.COMPLETED, output.value(), null);
    }
  }

  private void endStopped() {
    if (isCancelled()) {
      end(Status.CANCELLED, null, null);
    } else {
      fail(prefix.next().id(), "its deadline passed");
    }
  }

  private Turn.Verdict endDryRun(Step step, Invocation first) {
    var write =
        JsonNodeFactory.instance.objectNode().put("step", step.id()).put("tool", step.tool());
    end(Status.CANCELLED, Json.of(write.set("args", first.args().tree())), null);
    return new Turn.Verdict.Pending(progress.phase());
  }

  private void fail(String step, String error) {
    Notices.send(services, prefix, prefix.runbook().onFailure(), step, error);
    end(Status.FAILED, null, error);
  }

  private void end(Status status, @Nullable Json output, @Nullable String error) {
    letGo();
    enter(
        new Phase.Ended(
            status, output, error, context.now(), reads.discarded(), List.copyOf(committedAt)));
    context.journal.eventually(onEndCommitted);
  }

  /** Gives up its calls and plans, because it has ended or its leader has. */
  void letGo() {
    if (!over) {
      over = true;
      turn = null;
      alarm.clear();
      lookahead.close(context.now());
      reads.retire(Integer.MAX_VALUE, List.of());
    }
  }

  private void enter(Phase phase) {
    if (!phase.equals(progress.phase())) {
      update(progress.committed(), phase, progress.items(), progress.stop());
      context.journal.eventually(() -> observe(new Effect.Observation.Entered(phase)));
    }
  }

  private void update(
      int committed, Phase phase, List<StepRecord> items, Progress.@Nullable Stop stop) {
    progress = new Progress(progress.request(), committed, phase, items, stop, numbering);
    log();
    services.watchers().onChange(prefix.submission().key(), progress);
  }

  void log() {
    Submission submission = prefix.submission();
    context.journal.record(
        submission.key(),
        new Fact.Advanced(submission.key(), submission.runbook(), submission.startedAt(), progress),
        progress.bytes());
  }

  private void observe(Effect.Observation what) {
    context.emit(new Effect.Observe(prefix.submission(), what));
  }

  boolean decide(Request.Decide decision) {
    return turn instanceof ApprovalTurn approval
        && approval.decide(decision.step(), decision.approved(), decision.by(), decision.comment());
  }

  @Nullable KeyClaim claim() {
    return turn instanceof WriteTurn write ? write.claim() : null;
  }

  @Nullable WorkerId warmWorker() {
    return warming.worker();
  }

  boolean isOver() {
    return over;
  }

  long turnAt() {
    return turnAt;
  }

  Progress progress() {
    return progress;
  }

  Prefix prefix() {
    return prefix;
  }

  Reads reads() {
    return reads;
  }
}
