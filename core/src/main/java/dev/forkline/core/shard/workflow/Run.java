package dev.forkline.core.shard.workflow;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.planning.RationedLookahead;
import dev.forkline.core.shard.planning.WaitScouting;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.reads.ReadCall;
import dev.forkline.core.shard.reads.ReadsOwner;
import dev.forkline.core.shard.reads.WorkflowReads;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.TenantScheduler;
import dev.forkline.core.shard.turns.KeptCalls;
import dev.forkline.core.shard.turns.KeyClaim;
import dev.forkline.core.shard.turns.LogRoom;
import dev.forkline.core.shard.turns.Turn;
import dev.forkline.core.shard.turns.TurnChoice;
import dev.forkline.core.shard.turns.TurnHost;
import dev.forkline.core.shard.turns.WriteInTurn;
import dev.forkline.core.speculation.Planner;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Undoing;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One live workflow. It is the serial run: it evaluates the next step on the confirmed prefix,
 * waits for that step's {@link Turn} to settle, logs it, and goes on. Speculation only means that a
 * turn's results are often there already. Its {@link Lifecycle} stops and ends it.
 *
 * <p>It has one turn at most, and that is of the first step that the prefix lacks. Only {@link
 * #confirm} adds a step's result to the prefix.
 */
public final class Run implements ReadsOwner, TurnHost, Lifecycle.Stepper {
  private static final long MAX_HISTORY_BYTES = 192 << 20;

  /** A move looks at every open call, so a wide step takes its replies in batches. */
  private static final int CALLS_PER_REST_MILLI = 50;

  private final RunParts parts;
  private final Context context;
  private final Prefix prefix;
  private final ProgressLog progressLog;
  private final WorkflowReads reads;
  private final ConnectionWarming warming;
  private final Notices notices;
  final Lifecycle lifecycle;
  private final LogRoom room;
  private final MessageRoom messageRoom;
  private final TurnChoice turns;
  private final Consumer<String> park;

  private final TenantScheduler.Claimant claimant;
  private final Alarms.Alarm alarm;
  private final Runnable onEndCommitted;

  /** Null until a plan is needed, and while it waits for a timer or a person. */
  private Planner.@Nullable Lookahead lookahead;

  private @Nullable Turn turn;

  /** Apart from {@link #room}, in which the notice of an undo's doubt may wait meanwhile. */
  private @Nullable LogRoom undoRoom;

  /** The holder of its lock for which it is to be skipped, once its notice is ready. */
  private @Nullable String busyWith;

  /** What the step whose turn it is asks for, if that is calls. */
  private @Nullable KeptCalls kept;

  /** Set once one of its reads has met a bug. */
  private @Nullable String readsBug;

  /** The step whose turn it was when its latest move began. */
  private int movingAt;

  private long turnAt;
  private long advancedAt;
  private boolean awake;
  private boolean queued;
  private boolean begun;
  private boolean planned;
  private boolean plansClosed;

  private boolean over;
  private @Nullable Step stoppedAt;

  /** By a person's word after a restore. Until its end is logged, a later leader asks again. */
  private boolean writesStand;

  /** Until the log says that it has won its lock. */
  private boolean awaitsLock;

  Run(
      RunParts parts,
      Prefix prefix,
      Progress progress,
      @Nullable WorkflowReads prepared,
      Consumer<String> park,
      Runnable onEndCommitted) {
    this.park = park;
    movingAt = prefix.length();
    this.parts = parts;
    this.context = parts.context();
    this.prefix = prefix;

    this.onEndCommitted = onEndCommitted;
    progressLog = parts.progressLog(prefix.submission(), progress, this::wake);
    alarm = context.alarms.make(this::wake);
    warming = new ConnectionWarming(context);
    reads =
        prepared != null
            ? prepared.passTo(this, prefix)
            : new WorkflowReads(this, parts.reads(), prefix);
    if (progress.pauses() != null) {
      reads.pauses.inherit(progress.pauses(), context.seat.skewMillis());
    }
    room = new LogRoom(context, parts.portions(), prefix.submission(), this::wake);
    messageRoom = new MessageRoom(parts.portions(), prefix.submission(), this::wake);
    if (progress.phase() instanceof Phase.Approving logged) {
      messageRoom.hold(logged.message());
    }
    notices = new Notices(parts, prefix, reads.offThreadEvals(), room);
    lifecycle = new Lifecycle(parts, prefix.submission().key(), progressLog, notices, this);

    turns = new TurnChoice(context, this, parts.writes(), parts.mail());
    claimant = parts.scheduler().enter(prefix.submission().key().namespace());
    if (progress.lock() != null) {
      heedLock();
    }
  }

  /** Only while what its progress says of its lock is committed. */
  void heedLock() {
    Long wonAt = requireNonNull(progress().lock()).wonAt();
    awaitsLock = wonAt == null;
    if (wonAt != null) {
      prefix.beginAt(wonAt);
      room.giveBack(); // It may have been about to be skipped.
      wake();
    }
  }

  void skipFor(String holder) {
    busyWith = holder;
    wake();
  }

  @Override
  public void wake() {
    if (!awake) {
      awake = true;
      context.soon(this::move);
    }
  }

  /** What a person or a write has just settled is logged in the same event. Reads can wait. */
  private void move() {
    awake = false;
    long restUntil = advancedAt + reads.count() / CALLS_PER_REST_MILLI;
    if (over) {
      return;
    } else if (!isReading() || progress().stop() != null) {
      claimant.insist(this::advance);
    } else if (context.now() < restUntil) {
      wakeAt(restUntil);
    } else if (!queued) {
      queued = true;
      claimant.offer(
          () -> {
            queued = false;
            advance();
          });
    }
  }

  private boolean isReading() {
    return turn == null || turn.nature().canWait();
  }

  /** An earlier leader may have begun its turn, so news of that cannot wait for an evaluation. */
  void catchUp() {
    if (!begun && takesSteps() && !prefix.isWhole()) {
      blamed(this::beginNow);
    } else if (takesSteps() && prefix.isWhole() && progress().phase() instanceof Phase.Approving) {
      var _ = asksAboutUndos();
    }
  }

  private void beginNow() {
    if (!parksAsSuspect() && !prefix.isRead(prefix.next()) && !awaitsRoomToEnd()) {
      Demand demand =
          orPark(() -> requireNonNullElseGet(turns.loggedDemand(), this::evaluateAtOnce));
      if (demand != null && hasRoomFor(demand)) {
        begin(demand);
        claimant.insist(this::advance);
      }
    }
  }

  private boolean showsApprovals() {
    return !prefix.submission().dryRun() && progress().stop() == null;
  }

  /** Every turn that logs a large value at once begins only with room for that. */
  private boolean hasRoomFor(@Nullable Demand demand) {
    return demand instanceof Demand.Approval it
        ? !showsApprovals() || messageRoom.admits(it.message())
        : room.admits(turns.endingValue(demand));
  }

  /** While it does, there is no point in evaluating its next step. */
  private boolean awaitsRoomToEnd() {
    return room.isAwaited() && (prefix.next().isEnd() || prefix.submission().dryRun());
  }

  private Demand evaluateAtOnce() {
    return context
        .node
        .timeshare()
        .atOnce(() -> prefix.runbook().evaluateTurn(prefix.next(), prefix.scope()));
  }

  /** Half a move must never be committed, so an exception in one ends the leader's term. */
  private void blamed(Runnable move) {
    context.node.quarantine().blaming(prefix.submission().key(), null, move);
  }

  /** An evaluation between two turns changes nothing, so its exception need not end the term. */
  private <T> @Nullable T orPark(Supplier<@Nullable T> evaluation) {
    return context
        .node
        .quarantine()
        .surviving(
            prefix.submission().key(),
            () -> Optional.ofNullable(evaluation.get()),
            cause -> {
              park.accept(cause);
              return Optional.<T>empty();
            })
        .orElse(null);
  }

  private boolean parksAsSuspect() {
    movingAt = prefix.length();
    String cause =
        readsBug != null
            ? readsBug
            : context.node.quarantine().against(prefix.submission(), movingAt);
    if (cause != null) {
      park.accept(cause);
    }
    return cause != null;
  }

  /** Any turn but a read's has logged what it began, and is first seen to its end. */
  @Override
  public void onBug(String cause) {
    readsBug = cause;
    if (!over && isReading()) {
      park.accept(cause);
    }
  }

  int movingAt() {
    return movingAt;
  }

  @Override
  public void wakeAt(long time) {
    alarm.ringBy(time);
  }

  @Override
  public boolean awaitCommit(int step) {
    return progressLog.awaitCommit(prefix.entryOf(step));
  }

  @Override
  public @Nullable Integer refuterOf(Version version) {
    return lookahead == null ? null : lookahead.refuterOf(version);
  }

  private void advance() {
    blamed(this::takeTurns);
  }

  private void takeTurns() {
    advancedAt = context.now();
    alarm.clear();
    while (!over && takeTurn()) {
      context.pendingFacts.boundary();
    }
    if (!over) {
      reads.logPauses(progressLog);
    }
    if (!over && progress().stop() != null) {
      // An open or doubted write can put the end off for long.
      reads.retire(call -> !call.isInTurn(), List.of());
    }
    if (turn == null && room.isAwaited()) {
      prefix.rest();
      return;
    }
    if (!takesSteps()
        || readsBug != null
        || progress().stop() != null
        || progress().owedNotice() != null) {
      return;
    }
    if (turn != null ? turn.nature().rests() && !scoutsMeanwhile() : messageRoom.isAwaited()) {
      rest();
    } else if (turn == null && kept != null) {
      if (kept.waitsForRoom()) {
        rest();
      }
    } else if (!parts.reads().attempts().isAdopting()) {
      if (!planned && prefix.submission().preparedAt() != null) {
        reads.dropAgingPrepared();
      }
      planned = true;
      Planner.Plan plan = lookahead().plan(context.now());
      plan.wants().forEach(reads::start);
      if (turn != null && isReading() && !prefix.submission().dryRun()) {
        warming.prepare(prefix);
      }
      wakeAt(Math.max(plan.againAt(), context.now() + 1));
    }
  }

  private boolean scoutsMeanwhile() {
    long from = WaitScouting.beginsAt(progress().phase(), prefix);
    if (context.now() >= from && progress().phase() instanceof Phase.Sleeping sleep) {
      lookahead().sleepsUntil(sleep.until());
      return true;
    }
    wakeAt(from);
    return false;
  }

  /**
   * No read can pass a timer, a person or a wait for room, so there is nothing to plan or to keep.
   */
  private void rest() {
    dropPlans();
    prefix.rest();
  }

  private Planner.Lookahead lookahead() {
    if (lookahead == null) {
      lookahead = new RationedLookahead(context, prefix, reads);
    }
    return lookahead;
  }

  private void dropPlans() {
    if (lookahead != null && !plansClosed) {
      plansClosed = true;
      lookahead.close(context.now());
    }
    reads.retire(Integer.MAX_VALUE, List.of()); // It asks the planner what refuted each call.
    lookahead = null;
    plansClosed = false;
  }

  /** Whether this is a write that its turn is at. */
  public boolean awaits(WriteId write) {
    if (isUndoing()) {
      return write.isUndo() && write.nonce().equals(prefix.submission().nonce());
    }
    if (progress().members() != null) {
      return progress().openMembers().stream()
          .anyMatch(member -> write.equals(prefix.writeId(member.step(), member.item())));
    }
    return !prefix.isWhole()
        && write.equals(prefix.writeId(prefix.next().id(), progress().items().size()));
  }

  /** Returns whether the workflow moved on. */
  private boolean takeTurn() {
    if ((turn == null && parksAsSuspect()) || !settleOwedNotice()) {
      return false;
    }
    checkDeadline();
    if (isUndoing()) {
      if (turn == null) {
        undoRoom = new LogRoom(context, parts.portions(), prefix.submission(), this::wake);
        turn = turns.undoing(undoRoom);
      }
    } else if (awaitsLock) {
      awaitLock();
      return false;
    } else if (prefix.isWhole() && !asksAboutUndos()) {
      finish();
      return false;
    }
    Turn current = turn != null ? turn : tryToBegin();
    if (current == null) {
      return false;
    }
    switch (progress().stop() == null ? current.poll() : current.stop()) {
      case Turn.Verdict.Pending(Phase phase) -> progressLog.enter(phase);
      case Turn.Verdict.Abandoned() -> endStopped();
      case Turn.Verdict.Answered(Request.Decide word) -> {
        heed(word);
        return true;
      }
      case Turn.Verdict.Undone(var shortfall) -> lifecycle.endUndone(shortfall);
      case Turn.Verdict.WouldWrite(Step step, Json args) -> endDryRun(step, args);
      case Turn.Verdict.BlockFailed(var failure) -> failOnceReady(failure);
      case Turn.Verdict.Passed(int end) -> {
        passTo(end);
        return true;
      }
      case Turn.Verdict.Confirmed(StepRecord record, List<ReadCall> calls) -> {
        if (!record.endsWorkflow() || mayFail(prefix.next().id(), failure(record))) {
          confirmLast(record, calls, record.endsWorkflow() ? record : null);
          return true;
        }
      }
      case Turn.Verdict.Grouped(StepRecord record, boolean last, var failure) -> {
        if (last) {
          confirmLast(record, List.of(), failure);
        } else {
          confirm(record, List.of(), ProgressLog.Sequel.SAME_TURN);
        }
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the workflow may go on. Only a turn that has begun does while a notice is owed,
   * so that the notice sees the steps that its cause saw.
   */
  private boolean settleOwedNotice() {
    return lifecycle.settleOwedNotice()
        || (progress().owedNotice() != null
            && !isOver()
            && (turn != null || isUndoing() || (!prefix.isWhole() && turns.hasLoggedWrite())));
  }

  /** Returns whether its turn is that question. */
  private boolean asksAboutUndos() {
    if (turn == null && !writesStand) {
      turn = turns.afterARestore();
    }
    return turn != null;
  }

  private void heed(Request.Decide word) {
    endTurn();
    progressLog.enter(Phase.RUNNING);
    writesStand = word.approved();
    if (!writesStand) {
      lifecycle.stop(word.by(), true);
    }
  }

  private void awaitLock() {
    if (progress().stop() != null) {
      endStopped();
    } else if (busyWith == null || !progress().awaitsPlace() || !skips(busyWith)) {
      prefix.rest();
    }
  }

  /** Nothing is logged until its notice is ready, so a new leader asks for the lock afresh. */
  private boolean skips(String holder) {
    var news = Progress.OwedNotice.ofEnd(Status.COMPLETED, "", null, isCleared());
    if (!notices.isReady(news)) {
      return false;
    }
    progressLog.skipFor(holder);
    notices.send(news, news.cleared());
    close(Status.COMPLETED, Json.NULL, null);
    return true;
  }

  private @Nullable Turn tryToBegin() {
    Demand demand = orPark(this::demand);
    return demand == null ? null : begin(demand);
  }

  private @Nullable Demand demand() {
    Demand logged = turns.loggedDemand();
    if (logged != null) {
      return logged;
    }
    if (awaitsRoomToEnd() || (showsApprovals() && messageRoom.isAwaited())) {
      return null;
    }
    Demand demand = kept != null ? kept.take() : evaluate();
    if (!hasRoomFor(demand)) {
      return null;
    }
    if (kept == null && demand instanceof Demand.Calls calls && prefix.isRead(prefix.next())) {
      demand = keep(calls, true).take();
    }
    return demand;
  }

  @Override
  public @Nullable Demand evaluate() {
    Step step = prefix.next();
    Scope scope = prefix.scope();
    Demand demand =
        reads
            .offThreadEvals()
            .get(
                step.index(), step, Demand.class, () -> prefix.runbook().evaluateTurn(step, scope));
    if (demand != null) {
      reads.offThreadEvals().drop(step.index(), step);
    }
    return demand;
  }

  @Override
  public KeptCalls keep(Demand.Calls calls, boolean evaluated) {
    kept = new KeptCalls(this, context, parts.portions(), calls, evaluated);
    return kept;
  }

  @Override
  public void endTurn() {
    turn = null;
    messageRoom.giveBack();
    if (undoRoom != null) {
      undoRoom.giveBack();
    }
    lifecycle.onTurnEnded();
    if (kept != null) {
      kept.close();
      kept = null;
    }
  }

  private Turn begin(Demand demand) {
    invariant(turn == null, "a workflow has one turn at most", prefix.submission().key());
    begun = true;
    turnAt = context.now();
    if (demand instanceof Demand.Approval approval) {
      messageRoom.hold(approval.message());
    }
    turn = turns.turnFor(demand, kept);
    return turn;
  }

  private void confirm(StepRecord record, List<ReadCall> calls, ProgressLog.Sequel sequel) {
    Step step = prefix.next();
    boolean plain = calls.size() == 1 && Objects.equals(calls.getFirst().output(), record.output());
    Planner.Lookahead planner = lookahead(); // It must have seen the step as unconfirmed.
    prefix.extend(record, plain ? calls.getFirst().view() : null);
    progressLog.addStep(step, record, sequel, () -> reads.takeSpareAttempts(step.index()));
    if (sequel != ProgressLog.Sequel.SAME_TURN) {
      endTurn();
    }
    if (record.result() != StepRecord.Result.SKIPPED) {
      reads.onStepRan(step);
    }
    planner.confirmed(step, record, List.copyOf(calls), context.now());
    reads.retire(step.index(), calls);
  }

  private void passTo(int end) {
    Planner.Lookahead planner = lookahead();
    endTurn();
    while (prefix.length() < end) {
      Step step = prefix.next();
      planner.confirmed(step, prefix.pass(), List.of(), context.now());
      reads.retire(step.index(), List.of());
    }
    progressLog.passTo(end);
  }

  /**
   * Confirms the step that ends a turn. {@code failed} is the turn's step that ends the workflow.
   */
  private void confirmLast(StepRecord record, List<ReadCall> calls, @Nullable StepRecord failed) {
    confirm(
        record, calls, failed == null ? ProgressLog.Sequel.NEXT_TURN : ProgressLog.Sequel.FAILURE);
    if (failed != null && isCancelled()) {
      endStopped();
    } else if (failed != null) {
      lifecycle.fail(failed.id(), failure(failed));
    } else if (prefix.bytes() > MAX_HISTORY_BYTES) {
      lifecycle.fail(
          record.id(), "its steps hold more than " + MAX_HISTORY_BYTES + " bytes together");
    } else if (progress().owedNotice() == null) {
      room.giveBack(); // The step may have been about to fail, and have asked for its notice.
    }
  }

  private String failure(StepRecord record) {
    String late = progress().stop() == null ? "" : ", and its deadline had passed";
    return "step " + record.id() + " failed: " + record.error() + late;
  }

  /** A failure waits for its notice's arguments, unless its turn would not give it again. */
  private boolean mayFail(String step, String error) {
    return (turn != null && turn.nature().settlesOnce()) || lifecycle.isReadyToFail(step, error);
  }

  private void failOnceReady(Demand.BlockFails failure) {
    failOnceReady(failure.block(), "step " + failure.block() + " failed: " + failure.error());
  }

  private void failOnceReady(String step, String error) {
    if (mayFail(step, error)) {
      lifecycle.fail(step, error);
    }
  }

  private void checkDeadline() {
    long deadline = prefix.deadline();
    if (deadline != Alarms.NEVER
        && (awaitsLock || !prefix.isWhole())
        && lifecycle.heedDeadline(deadline)) {
      wakeAt(deadline);
    }
  }

  @Override
  public boolean noticeDoubt(String step, Doubt doubt) {
    return lifecycle.noticeDoubt(step, doubt, true);
  }

  @Override
  public boolean noticeApproval(String step) {
    return lifecycle.noticeApproval(step);
  }

  @Override
  public boolean isCleared() {
    return progressLog.isCleared();
  }

  private boolean isCancelled() {
    return progressLog.isCancelled();
  }

  private void finish() {
    if (isCancelled()) {
      endStopped();
      return;
    }
    // Past its deadline it completes only if the write that it waited for took effect.
    Step shortfall = progress().stop() == null ? null : prefix.lastShortfall();
    if (shortfall != null) {
      failLate(shortfall);
      return;
    }
    if (prefix.runbook().endsInABlock() && !leavesLastBlock()) {
      return;
    }
    Evaluated output =
        room.isAwaited() ? null : orPark(() -> prefix.output(reads.offThreadEvals()));
    if (output == null) {
      return;
    }
    if (output.value() == null) {
      // Every step has done its work, so nothing is undone.
      String error = "output failed: " + output.error();
      if (mayFail("output", error)) {
        lifecycle.failWithoutUndoing("output", error);
      }
    } else if (room.admits(output.value())) {
      lifecycle.end(Status.COMPLETED, output.value(), null, "");
    } else {
      reads.offThreadEvals().forget(prefix.length());
    }
  }

  /** Returns false if that fails the workflow, or is still being worked out. */
  private boolean leavesLastBlock() {
    Demand after = orPark(() -> prefix.afterLastStep(reads.offThreadEvals()));
    if (after instanceof Demand.BlockFails failure) {
      failOnceReady(failure);
    }
    return after instanceof Demand.Pass;
  }

  private void failLate(@Nullable Step step) {
    failOnceReady(
        step == null ? "output" : step.id(), Lifecycle.DEADLINE_PASSED + whatWasAwaited(step));
  }

  private String whatWasAwaited(@Nullable Step step) {
    if (progress().phase() instanceof Phase.Locking) {
      return " before it had its lock";
    }
    if (step == null) {
      return "";
    }
    String call = step.tool() == null ? "" : ", which calls " + step.tool();
    return " at step " + step.id() + (step.isApproval() ? ", which needs an approval" : call);
  }

  private void endStopped() {
    stoppedAt = prefix.isWhole() ? null : prefix.next();
    if (isCancelled()) {
      lifecycle.endCancelled();
    } else {
      failLate(stoppedAt);
    }
  }

  private boolean isUndoing() {
    return lifecycle.isUndoing();
  }

  @Override
  public boolean beginsUndoing(Undoing.@Nullable Failure cause) {
    if (!prefix.mayHaveUndos()) {
      return false;
    }
    endTurn();
    dropPlans();
    room.giveBack();
    progressLog.beginUndoing(cause);
    wake();
    return true;
  }

  private void endDryRun(Step step, Json args) {
    var write =
        JsonNodeFactory.instance.objectNode().put("step", step.id()).put("tool", step.tool());
    lifecycle.end(Status.CANCELLED, Json.of(write.set("args", args.view())), null, "");
  }

  @Override
  public void close(Status status, @Nullable Json output, @Nullable String error) {
    letGo();
    progressLog.end(
        status,
        output,
        error,
        reads.discarded().stream().map(prefix::asShown).toList(),
        prefix.stopwatch().savedByGuessing(prefix::tool),
        stoppedAt);
    context.pendingFacts.eventually(prefix.submission().key().namespace(), onEndCommitted);
  }

  /**
   * Gives up its calls and plans, because it has ended or its leader has. A repeat finishes what an
   * exception has cut short.
   */
  void letGo() {
    if (!over) {
      over = true;
      claimant.leave();
      endTurn();
      room.giveBack();
      alarm.clear();
    }
    dropPlans();
  }

  /** Returns false if a client's request is not what its turn waits for. */
  public boolean take(Request request) {
    catchUp();
    if (!takesSteps()) {
      return false;
    }
    checkDeadline(); // Its alarm may be late, and would drop a decision that we had accepted.
    return progress().stop() == null && turn != null && turn.take(request);
  }

  public Reply.@Nullable Retrying retrying() {
    if (messageRoom.isAwaited()) {
      return MessageRoom.why(prefix.next().id());
    }
    return turn == null ? null : turn.retrying();
  }

  public List<WriteInTurn> writes() {
    return turn == null ? List.of() : turn.writes();
  }

  Stream<KeyClaim> claims() {
    return writes().stream().map(it -> it.write().claim()).filter(Objects::nonNull);
  }

  /** The claim that alone keeps its turn from ending. A group has none such. */
  public @Nullable KeyClaim claim() {
    return progress().members() != null ? null : claims().findFirst().orElse(null);
  }

  @Override
  public @Nullable WorkerId warmWorker() {
    return warming.worker();
  }

  /**
   * False while it waits for its lock, and once it has failed or ended, or has begun to undo its
   * writes.
   */
  public boolean takesSteps() {
    return !awaitsLock && !isOver() && !isUndoing();
  }

  /** Whether nothing is left of it but its notices. */
  public boolean isOver() {
    return over || lifecycle.isOver();
  }

  @Override
  public long turnAt() {
    return turnAt;
  }

  @Override
  public Progress progress() {
    return progressLog.progress();
  }

  @Override
  public ProgressLog progressLog() {
    return progressLog;
  }

  @Override
  public Prefix prefix() {
    return prefix;
  }

  @Override
  public WorkflowReads reads() {
    return reads;
  }
}
