package dev.forkline.core.shard.progress;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.history.StoredValues;
import dev.forkline.core.history.ValueId;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.shard.term.OffThreadEvals;
import dev.forkline.core.shard.term.ToolChoice;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.ItemRows;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.WriteGroup;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A workflow's confirmed steps, and what follows from them. It holds real values only. */
public final class Prefix {
  private final Context context;
  private Submission submission;
  private final Program program;
  private final Runbook runbook;
  private final boolean inherited;

  /** The confirmed writes, waits, approvals and polls that were not skipped. */
  private final List<Step> barriers = new ArrayList<>(0);

  private final TimeGained stopwatch;
  private final ConfirmedValues values;
  private int length;
  private long bytes;
  private long confirmedAt;

  // Of the steps that the last turn confirmed.
  private boolean turnDidAny;
  private boolean turnFellShort;

  /** The confirmed steps that may have applied a write that has an undo. */
  private final List<String> undoable = new ArrayList<>(0);

  /** When a person last resolved one of its confirmed writes that has no shared key. */
  private long resolvedAt = Long.MIN_VALUE;

  /** By step, the tools that have been looked up in this edition of the catalog. */
  private @Nullable Tool[] tools = {};

  private long toolsEdition = Catalog.NO_EDITION;

  private boolean endedEarly;

  /** The output of the {@code end} step that has completed the workflow, until the store has it. */
  private @Nullable Json earlyOutput;

  /** Of a workflow that the store does not have yet, with the steps that it inherits. */
  public Prefix(
      Context context, Submission submission, Program program, List<StepRecord> inherited) {
    this(context, submission, program, false);
    for (StepRecord step : inherited) {
      passToTurnOf(step);
      extend(step, null);
    }
  }

  /** Of a workflow that an earlier leader left. None of its values is parsed or kept. */
  public static Prefix stored(
      Context context, Submission submission, Program program, Progress progress) {
    var prefix = new Prefix(context, ValueId.withoutLargeInput(submission), program, true);
    context.store.eachStep(
        submission.key(),
        0,
        progress.committed(),
        record -> {
          prefix.passToTurnOf(record);
          prefix.values.addCommitted(prefix.readable(record));
          prefix.count(record);
        });
    prefix.passTo(progress.nextStep());
    return prefix;
  }

  private Prefix(Context context, Submission submission, Program program, boolean committed) {
    this.context = context;
    this.submission = submission;
    this.program = program;
    inherited = committed;
    confirmedAt = submission.startedAt();
    stopwatch = new TimeGained(submission.startedAt());
    runbook = Runbook.of(program.runbook());
    values = new ConfirmedValues(context.store, submission, program, committed);
  }

  /** Its submission is in the journal, so a large input need be held only until that commits. */
  public void onLogged() {
    if (values.holdsInputText()) {
      afterCommit(
          () -> {
            values.onInputCommitted();
            submission = ValueId.withoutLargeInput(submission);
          });
    }
  }

  /** Drops every value once the store has them all, unless a step has been added by then. */
  public void rest() {
    int rested = length;
    if (values.holdsAny()) {
      afterCommit(
          () -> {
            if (length == rested) {
              values.dropAll();
            }
          });
    }
  }

  private void afterCommit(Runnable action) {
    context.pendingFacts.eventually(submission.key().namespace(), action);
  }

  /** Adds the next step. {@code view} saves cutting its output down a second time. */
  public void extend(StepRecord record, @Nullable JsonNode view) {
    int index = length;
    if (values.add(next(), readable(record), view)) {
      afterCommit(() -> values.onCommitted(index));
    }
    count(record);
    if (endedEarly) {
      earlyOutput = Objects.requireNonNullElse(record.output(), Json.NULL);
      afterCommit(() -> earlyOutput = null);
    }
  }

  /** Steps that lie before a logged step or item, and have no entry, did not run. */
  public void passToTurnOf(StepRecord logged) {
    int index = runbook.indexOf(logged.id());
    WriteGroup group = index <= length ? null : runbook.groupOf(runbook.steps().get(index));
    passTo(group == null ? index : group.steps().getFirst().index());
  }

  private void passTo(int step) {
    while (length < step) {
      var _ = pass();
    }
  }

  /**
   * Goes past the next step, whose round does not run. To a planner, it is like this skipped one.
   */
  public StepRecord pass() {
    var timing =
        new StepRecord.Timing(confirmedAt, confirmedAt, confirmedAt, confirmedAt, 0, false);
    var record =
        new StepRecord(
            next().id(), StepRecord.Result.SKIPPED, null, null, null, null, null, false, timing);
    values.pass();
    stopwatch.add(next(), record, false);
    length++;
    return record;
  }

  /** False for a confirmed step whose round did not run. */
  public boolean hasEntry(int step) {
    return values.hasEntry(step);
  }

  /** Where the store has a step, or else the last one before it that has an entry. */
  public int entryOf(int step) {
    return values.entryOf(step);
  }

  /** With its steps numbered as clients see them. One that has no entry comes after all that do. */
  public Phase.Discarded asShown(Phase.Discarded call) {
    IntUnaryOperator shown = step -> hasEntry(step) ? entryOf(step) : entryOf(length - 1) + 1;
    return new Phase.Discarded(
        shown.applyAsInt(call.step()),
        call.sentAt(),
        call.repliedAt(),
        call.refutedBy() == null ? null : Integer.valueOf(shown.applyAsInt(call.refutedBy())),
        call.glimpse());
  }

  /** The next step's output as later steps read it. */
  private @Nullable Json readable(StepRecord record) {
    boolean hasRows = record.result() == StepRecord.Result.IN_DOUBT && next().continuesPerItem();
    return record.result() == StepRecord.Result.COMPLETED || hasRows ? record.output() : null;
  }

  private void count(StepRecord record) {
    Step step = next();
    endedEarly |= record.result() == StepRecord.Result.COMPLETED && step.isEnd();
    if (record.result() != StepRecord.Result.SKIPPED && (!isRead(step) || step.poll() != null)) {
      barriers.add(step);
    }
    if (step.undo() != null && record.output() != null) {
      undoable.add(step.id());
    }
    if (record.resolved() != null && step.idempotencyWindowMillis() == 0) {
      resolvedAt = Math.max(resolvedAt, record.resolved().at());
    }
    stopwatch.add(step, record, isRead(step));
    confirmedAt = Math.max(confirmedAt, record.timing().confirmedAt());
    bytes += record.bytes();
    boolean succeeded =
        record.result() == StepRecord.Result.COMPLETED
            && !(step.continuesPerItem() && ItemRows.tellsOfFailures(record.error()));
    WriteGroup group = runbook.groupOf(step);
    if (group == null || group.steps().getFirst().equals(step)) {
      turnDidAny = false;
      turnFellShort = false;
    }
    turnDidAny |= succeeded;
    turnFellShort |= !succeeded && record.result() != StepRecord.Result.SKIPPED;
    length++;
  }

  /** Names a read, given the barriers that are confirmed so far. */
  public Version version(Step step, Json args, int round) {
    Tool tool = tool(step);
    return new Version(
        submission.key(),
        submission.nonce(),
        step.index(),
        round,
        tool.digest(),
        args,
        after(tool));
  }

  private int after(Tool read) {
    if (read.effect() == ToolEffect.LIVE_READ) {
      return length - 1;
    }
    // A doubt that a step carries on from is no end of its write until that is committed.
    boolean serial = submission.mode() == Mode.SERIAL;
    for (Step barrier : barriers.reversed()) {
      if (serial
          || barrier.tool() == null
          || barrier.poll() != null
          || affects(tool(barrier), read)) {
        return barrier.index();
      }
    }
    return -1;
  }

  /** A name that no tool has may be this read's, misspelled, so such a list excuses nothing. */
  private boolean affects(Tool write, Tool read) {
    String namespace = submission.key().namespace();
    return write.affects(read.name())
        || (!write.affectedTools().isEmpty()
            && write.affectedTools().stream()
                .anyMatch(name -> context.node.catalog().tool(namespace, name) == null));
  }

  /** Whether its calls of this tool may be another workflow's, and the other way round. */
  public boolean shares(Tool tool) {
    return tool.isShared() && submission.mode() != Mode.SERIAL;
  }

  public long freshFor(Version read) {
    return tool(runbook.steps().get(read.step())).freshForMillis();
  }

  public boolean isRead(Step step) {
    return step.tool() != null && tool(step).effect() != ToolEffect.WRITE;
  }

  public Tool tool(Step step) {
    long edition = context.node.catalog().edition();
    if (edition == Catalog.NO_EDITION || step.isUndo() || step.isHint()) {
      return tool(requireNonNull(step.tool()));
    }
    if (edition != toolsEdition) {
      tools = new @Nullable Tool[runbook.steps().size()];
      toolsEdition = edition;
    }
    if (tools[step.index()] == null) {
      tools[step.index()] = tool(requireNonNull(step.tool()));
    }
    return requireNonNull(tools[step.index()]);
  }

  public Tool tool(String name) {
    return ToolChoice.of(
        context.node.catalog(),
        submission.key().namespace(),
        submission.runbook(),
        runbook.digest(),
        pinnedTool(name));
  }

  /** The definition with which the workflow began. */
  public Tool pinnedTool(Step step) {
    return pinnedTool(requireNonNull(step.tool()));
  }

  private Tool pinnedTool(String name) {
    return Tool.of(requireNonNull(program.tools().get(name)));
  }

  /** What the serial run would send for this write. */
  public Write.Order order(String step, int item, Tool tool, Json args, @Nullable KeyId sharedKey) {
    WorkflowKey key = submission.key();
    // The cluster of a backup may have sent this step with other arguments. Under its key, the
    // tool would answer about those.
    String restore = context.restoreId();
    String nonce = restore == null ? submission.nonce() : submission.nonce() + "/" + restore;
    // Its reply is shared with workflows of either dialect, whatever its tool has become since.
    boolean sorts = sharedKey != null && dialect() == Dialect.SORTING;
    return new Write.Order(
            writeId(step, item),
            submission.runbook(),
            tool.source(),
            args,
            Digests.of(key.toString(), nonce, step, Integer.toString(item)),
            sharedKey,
            submission.traceParent(),
            submission.startedAt(),
            submission.priority(),
            sorts ? Dialect.REVISED.rules() : submission.rules())
        .within(runbook.includedAround(step));
  }

  public WriteId writeId(String step, int item) {
    return new WriteId(submission.key(), submission.nonce(), step, item);
  }

  /** Whether an earlier leader, or an earlier run, may have made calls for it. */
  public boolean hasAPast() {
    return inherited || submission.resumedFrom() != null;
  }

  public Submission submission() {
    return submission;
  }

  public Runbook runbook() {
    return runbook;
  }

  public TimeGained stopwatch() {
    return stopwatch;
  }

  public Scope scope() {
    return values.scope();
  }

  public Scope scopeOfNotices() {
    return values.scopeOfNotices();
  }

  public Dialect dialect() {
    return Dialect.of(submission.rules());
  }

  public StoredValues stored() {
    return values.stored;
  }

  public int length() {
    return length;
  }

  /** No turn comes before its lock is won, so the wait for that uses up no step's time. */
  public void beginAt(long time) {
    confirmedAt = Math.max(confirmedAt, time);
    stopwatch.beginAt(time);
  }

  /** When the next step's turn came, under whichever leader. */
  public long confirmedAt() {
    return confirmedAt;
  }

  /** {@code Alarms.NEVER} if it has none. */
  public long deadline() {
    return context.deadline(submission, runbook.deadlineMillis());
  }

  /** The deadline, if it cuts short a wait until this time. */
  public @Nullable Long deadlineBefore(long time) {
    return deadline() < time ? Long.valueOf(deadline()) : null;
  }

  public long bytes() {
    return bytes;
  }

  /** The last step, unless its turn did all that it asked for. */
  public @Nullable Step lastShortfall() {
    if (!hasEntry(length - 1)) {
      // Its last turn may have ended in time, whatever that did.
      Step last = turnFellShort ? runbook.steps().get(values.lastWithEntry()) : null;
      return last == null || last.tool() == null || isRead(last) ? null : last;
    }
    return (turnDidAny && !turnFellShort) ? null : runbook.steps().get(length - 1);
  }

  /** False if no confirmed step can have applied a write that has an undo. */
  public boolean mayHaveUndos() {
    return !undoable.isEmpty();
  }

  /** The ids of the steps that can have. */
  public List<String> undoable() {
    return Collections.unmodifiableList(undoable);
  }

  /**
   * Whether a person has resolved one of its confirmed writes after this time. One with a shared
   * key does not count, since the word may have been given on another workflow's doubt.
   */
  public boolean wasResolvedAfter(long time) {
    return resolvedAt > time;
  }

  /** Whether no step is left to run. */
  public boolean isWhole() {
    return endedEarly || length == runbook.steps().size();
  }

  /** See {@link Runbook#afterLastStep}. Null while it is being worked out. */
  public @Nullable Demand afterLastStep(OffThreadEvals offThreadEvals) {
    Scope whole = scope();
    return endedEarly
        ? new Demand.Pass(length)
        : offThreadEvals.get(
            length, Demand.class, Demand.class, () -> runbook.afterLastStep(whole));
  }

  /** The workflow's output, once it is whole; null while it is being worked out. */
  public @Nullable Evaluated output(OffThreadEvals offThreadEvals) {
    Scope whole = scope();
    return endedEarly
        ? Evaluated.of(
            earlyOutput != null ? earlyOutput : values.stored.output(entryOf(length - 1)))
        : offThreadEvals.get(length, runbook, Evaluated.class, () -> runbook.output(whole));
  }

  /** The step whose turn it is. */
  public Step next() {
    return runbook.steps().get(length);
  }
}
