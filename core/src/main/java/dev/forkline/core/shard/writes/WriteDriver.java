package dev.forkline.core.shard.writes;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.guard.servers.ServerGate;
import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.permits.GateQueue;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.Seals;
import dev.forkline.core.shard.term.ToolChoice;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Migrations;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteAttempt.Witness;
import dev.forkline.core.state.WriteAttempts.Decision;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.arguments.UnusedArgs;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.CallLimits;
import dev.forkline.runbook.tool.RequestShape;
import dev.forkline.runbook.tool.Tool;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries out what {@link WriteMachine} allows for one write, and logs each of its moves. */
public final class WriteDriver {
  private static final long SILENT_SENDER_MILLIS = 24 * 3_600_000L;

  private static final String MOVED =
      "it was not applied, and its tool has since moved to another pool, so it was not tried again";

  /** Long enough for a link to be dialled again. */
  private static final long BOUND_WORKER_MILLIS = 10_000;

  /** A shorter wait in a queue is no trouble. */
  private static final long BRIEF_WAIT_MILLIS = 1000;

  /** Nothing tells it when a restore is dated. This is shorter than any attempt's life. */
  private static final long UNLOGGED_RECHECK_MILLIS = 30_000;

  /** About what it takes with its state and its key's lock, beside its order's values. */
  private static final int OWN_BYTES = 3 << 10;

  private final WriteParts parts;
  private final Context context;
  private final KeptOrder kept;
  private final WriteStage staging;
  private final DigestWaits digestWaits;
  private final Runnable onForgotten;
  private final Alarms.Alarm alarm;

  /** Another node's clock set an inherited pause, and a Retry-After must not be cut short. */
  private final long notBefore;

  // These two are shared with the threads that ask mayLeave.
  private volatile Write.State state;
  private volatile @Nullable CallId keptBack;
  private Runnable onChange = () -> {};
  private GateQueue.@Nullable Ticket ticket;
  private @Nullable WorkerId preferred;
  private Senders senders;

  /** Null for a notice, and until its step's turn has taken it up. */
  private @Nullable Step step;

  /** The definition with which that step's workflow began. */
  private @Nullable Tool pinnedTool;

  private long workflowDeadline = Alarms.NEVER;

  /** The digest of a notice's runbook, once it has been looked up. */
  private @Nullable String runbookOfNotice;

  private Supplier<Tool> currentTool = this::toolInCatalog;
  private long queuedAt;

  /** When its wait at the gate was seen to be over. */
  private long admittedAt = Alarms.NEVER;

  private int lateAttempts;

  private long sparedMillis;
  private long boundWorkerDueBy = Alarms.NEVER;

  /** For how long its pool has had no worker for it, and when that was last seen. */
  private long workerlessMillis;

  private long workerlessAt = Alarms.NEVER;

  /** What the node counts for it, since no step waits for it. */
  private long leftBytes;

  private boolean reported;
  private boolean held;
  private boolean recorded;
  private boolean forgotten;

  WriteDriver(
      WriteParts parts,
      Write write,
      boolean stored,
      DigestWaits digestWaits,
      Runnable onForgotten) {
    this.digestWaits = digestWaits;
    this.parts = parts;
    context = parts.context();
    this.onForgotten = onForgotten;
    kept = new KeptOrder(context, parts.portions(), write.order(), stored);
    state = write.state();
    state = machine().state(context.now()); // With its attempts, if an earlier format logged it.
    staging = new WriteStage(context, parts.stages(), this::wake);
    notBefore =
        state.stage() instanceof Write.Stage.Due due ? context.endOf(state.firstAt(), due.at()) : 0;
    alarm = context.alarms.make(() -> blamed(this::proceed));
    senders = new Senders(context, parts.allowances(), order().id(), tool(), this::wake);
    if (!isCleared()) {
      change(WriteMachine::onRestored);
    }
    long within = machine().longestWithinMillis();
    state.senders().forEach(attempt -> senders.inherit(attempt, within, target()));
    wake();
  }

  /** Its arguments may be only a size; {@link #args} has them. */
  public Write.Order order() {
    return kept.brief();
  }

  public Json args() {
    return kept.whole().args();
  }

  private Tool tool() {
    return kept.tool();
  }

  public Write.State state() {
    return state;
  }

  public boolean isHeld() {
    return held;
  }

  /** What keeps a write that is due from leaving, or null if it may be about to. */
  @Nullable String obstacle() {
    if (!workers().hasTaker()) {
      return "it has no worker";
    }
    boolean queues =
        ticket != null && !ticket.isGranted() && context.now() - queuedAt >= BRIEF_WAIT_MILLIS;
    return queues ? "it waits at its tool's limit" : null;
  }

  /** Without its arguments. */
  public @Nullable Doubt doubt() {
    Doubt doubt = new Write(order(), state).doubt(!isCleared());
    return doubt == null ? null : doubt.withoutArgs();
  }

  /** False while the cluster of a backup may have made it, and no person has decided. */
  private boolean isCleared() {
    return context.isCleared(state.clearedFor());
  }

  /** Whether a cancel would have withdrawn it after a restore, were its key not shared. */
  public boolean isInDoubtForItsKeyAlone() {
    return order().sharedKey() != null && !isCleared() && state.tries().allow(Decision.RESEND);
  }

  /** Names the worker to use for the first attempt, if it is still there. */
  public void prefer(@Nullable WorkerId worker) {
    preferred = worker;
  }

  /** Its step's turn has taken it up. Before that nobody knows whether the step still wants it. */
  public void attach(
      Step waiting, Tool pinned, long deadline, Supplier<Tool> definition, Runnable listener) {
    workflowDeadline = order().id().isUndo() ? Alarms.NEVER : deadline;
    step = waiting;
    pinnedTool = pinned;
    currentTool = definition;
    onChange = listener;
    wake();
  }

  /** For a parked workflow, which lets no attempt leave. */
  public void watch(Runnable listener) {
    onChange = listener;
  }

  /** Whether it is neither settled nor in doubt. */
  public boolean isUnderWay() {
    return !state.stage().isSettled() && doubt() == null;
  }

  void onEnded(FromWorker.WriteEnded report) {
    CallId call = report.call();
    Outcome outcome = report.outcome();
    long tookMillis = report.tookMillis();
    if (outcome instanceof Outcome.NotSent) {
      onNotSent(call, Witness.WORKER, tookMillis);
      return;
    }
    staging.onUsed(call);
    lateAttempts = state.tries().isOpen(call) ? 0 : lateAttempts;
    boolean late =
        state.tries().haveCaveat()
            && (tookMillis >= tool().timeoutMillis()
                || senders.isOverdue(call, limitsOfTool(), alarm));
    boolean crowdedOut = senders.onEnded(call, outcome, tookMillis);
    long now = context.now();
    change(
        machine -> {
          machine.excuseDelay(call, tookMillis, now);
          if (outcome instanceof Outcome.Succeeded success) {
            boolean bounded = order().sharedKey() != null && context.hasFormat(Formats.SIXTH);
            // A key's window runs from the reply, which may have waited out an outage at its
            // worker.
            long at = now - Objects.requireNonNullElse(report.ageMillis(), 0L);
            machine.onSuccess(call, success, bounded ? Long.valueOf(tookMillis) : null, at);
            return;
          }
          if (outcome instanceof Outcome.NotApplied(_, long asked, boolean throttled)) {
            if (crowdedOut && (throttled || asked > 0)) {
              long spare = spareMillis() - sparedMillis;
              sparedMillis += machine.excuseRefusal(call, tookMillis, outcome, spare, now);
            }
            if (late) {
              machine.onLate(call);
            }
          }
          machine.onOutcome(call, outcome, Witness.WORKER, now);
        });
  }

  private void onNotSent(CallId call, Witness saidBy, long tookMillis) {
    if (call.equals(keptBack)) {
      withhold(call);
      return;
    }
    lateAttempts += state.tries().isOpen(call) ? 1 : 0;
    senders.onEnded(call, new Outcome.NotSent(), tookMillis);
    change(
        machine -> {
          machine.excuseDelay(call, tookMillis, context.now());
          machine.onOutcome(call, new Outcome.NotSent(), saidBy, context.now());
        });
  }

  /** Its outcome is unknown, and its sender has not stopped. */
  void onOutlived(CallId call, String reason) {
    if (state.stage() instanceof Write.Stage.Released r && r.attempt().call().equals(call)) {
      change(machine -> machine.onOverdue(reason, context.now()));
    }
  }

  /** Once the log has it, any worker can make a resend, and so the original may leave. */
  void onDigest(WorkerId worker, Uplink.Fingerprint told) {
    Write.Intent original = state.original();
    if (original == null
        || !original.call().equals(told.original())
        || state.senders().stream().noneMatch(sender -> sender.worker().equals(worker))) {
      return;
    }
    boolean waiting = original.equals(machine().awaitingGoAhead());
    change(machine -> machine.onDigest(told.digest()));
    if (waiting) {
      context.pendingFacts.then(namespace(), () -> giveGoAhead(original));
    }
  }

  private void giveGoAhead(Write.Intent original) {
    context.emit(new Effect.Advise(original.worker(), new Downlink.GoAhead(original.call())));
    senders.onFreeToLeave(original.call());
  }

  Senders senders() {
    return senders;
  }

  /** Only for one that has just begun. */
  public void askWhetherItRepeats() {
    change(machine -> machine.askPerson(new Write.Stage.InDoubt(Doubt.MAY_REPEAT, true)));
  }

  public void halt(boolean byPerson) {
    change(machine -> machine.halt(byPerson, order().sharedKey() != null, context.now()));
  }

  public void detach() {
    onChange = () -> {};
    change(machine -> machine.detach(context.now()));
  }

  public void resolve(Request.Resolve resolve) {
    dateOlderDoubt();
    if (resolve.newKey() != null) {
      kept.renewKey();
    }
    change(machine -> machine.resolve(resolve, context.now()));
  }

  /** The name of the read tool that looks for it. */
  public String checkName() {
    return requireNonNull(tool().settle()).tool();
  }

  public void onFound(Json output) {
    change(machine -> machine.onFound(output, checkName(), context.now()));
  }

  public void onNotFound(String why) {
    change(machine -> machine.onNotFound(why));
  }

  void onRecorded() {
    recorded = true;
    wake();
  }

  private WriteMachine machine() {
    return new WriteMachine(
        tool(),
        mayResend(),
        order().check() != null,
        state,
        context.skewAt(state.firstAt()),
        context.node.catalog().restore());
  }

  /** Only the same bytes may follow an attempt that may have been applied. */
  private boolean mayResend() {
    // Old rules allow a worker of any release.
    return tool().deduplicatesMillis() > 0
        && (!bytesMayVary() || state.original() != null)
        && !(Migrations.hasFirstRules(order()) && tool().isSentDifferentlyByOlderWorkers());
  }

  /** A worker reads a secret anew for each attempt, and a pool may have workers of two releases. */
  private boolean bytesMayVary() {
    return tool().hasSecretInBytes()
        || (Dialect.of(order().rules()) == Dialect.SORTING && tool().maySendALoopUnsorted());
  }

  private void change(Consumer<WriteMachine> move) {
    var machine = machine();
    blamed(() -> move.accept(machine));
    machine.allowForAnUnloggedAttempt(() -> context.now() < unloggedAttemptsEndBy());
    Write.State next = machine.state(context.now());
    if (!next.equals(state)) {
      boolean sound = next.stage().equals(state.stage()) || next.hasAttemptsForItsStage();
      blamed(() -> invariant(sound, "a write moves only as its attempts allow", order().id()));
      boolean wasInDoubt = doubt() != null;
      state = next.with(state.revision() + 1, next.history());
      log();
      if (!wasInDoubt && doubt() != null && isNoticeKeptBack()) {
        LostNotices.reportLost(context, order().id(), Write.RESTORED);
      }
      reported = false;
      onChange.run();
      wake();
    }
  }

  /** The lost replicas released theirs before the restore, maybe with a later definition. */
  private long unloggedAttemptsEndBy() {
    Restore restore = context.node.catalog().restore();
    if (restore == null || restore.inPlace() == null) {
      return 0;
    }
    if (restore.notBefore() != null) {
      return Alarms.NEVER; // It has no date yet.
    }
    Tool latest = context.node.catalog().tool(namespace(), tool().name());
    long timeout = Math.max(tool().timeoutMillis(), latest == null ? 0 : latest.timeoutMillis());
    return context.endOf(
        restore.doneBy(), restore.doneBy() + WriteMachine.longestLifeMillis(timeout));
  }

  void log() {
    kept.log(context.hasFormat(Formats.SIXTH) ? state : state.with(state.revision(), null));
  }

  private void wake() {
    context.soon(() -> blamed(this::proceed));
  }

  private void blamed(Runnable move) {
    context.node.quarantine().blaming(order().id().workflow(), order().id(), move);
  }

  private void proceed() {
    if (forgotten) {
      return;
    }
    alarm.clear();
    if (!state.stage().isSettled()) {
      checkOnSenders();
      checkTimeout();
      if (!(state.stage() instanceof Write.Stage.Released)) {
        change(machine -> machine.review(context.now()));
        dateOlderDoubt();
      }
    }
    // First, since a release may take up a definition that has no check.
    if (order().check() != null) {
      parts.checker().accept(this);
    }
    if (state.stage() instanceof Write.Stage.Due(long at, _, _)) {
      releaseFrom(Math.max(at, notBefore));
    } else if (!(state.stage() instanceof Write.Stage.Released)) {
      leaveQueue();
      kept.putDown();
    }

    if (state.unloggedSender() != null) {
      alarm.ringBy(Math.min(unloggedAttemptsEndBy(), context.now() + UNLOGGED_RECHECK_MILLIS));
    }
    if (order().sharedKey() != null && !reported) {
      reportToKeyShard();
    }
    if (isSpent()) {
      forget();
    } else if (state.detached() && leftBytes == 0) {
      leftBytes = OWN_BYTES + kept.restingBytes();
      context.node.timeshare().leftWrites(namespace(), leftBytes);
    }
  }

  /** Its key's window must not run from a resolve, which may come days after the upgrade. */
  private void dateOlderDoubt() {
    if (order().sharedKey() == null || !machine().isUndatedDoubt()) {
      return;
    }
    long leftAt = state.detached() ? CarriedOn.at(context.store, order().id()) : Alarms.NEVER;
    change(machine -> machine.date(Math.min(leftAt, context.now())));
  }

  /**
   * With no go-ahead it was not sent, and its digest may have been lost with a worker or leader.
   */
  private void takeBackStrandedOriginal() {
    Write.Intent original = machine().awaitingGoAhead();
    if (original != null
        && (original.call().term() != context.seat.term()
            || !workers().takesCalls(original.worker()))) {
      onNotSent(original.call(), Witness.LEADER, 0);
    }
  }

  private void checkOnSenders() {
    takeBackStrandedOriginal();
    for (Write.Intent sender : state.senders()) {
      switch (senders.check(sender, alarm)) {
        case ANSWERING -> {}
        case STOPPED -> {
          String reason = "worker " + sender.worker().name() + " died with the write in hand";
          var unknown = new Outcome.Unknown(reason, 0);
          change(
              machine -> {
                machine.excuseDelay(sender.call(), 0, context.now());
                machine.onOutcome(sender.call(), unknown, Witness.LEADER, context.now());
              });
        }
        case SILENT -> {
          if (state.stage() instanceof Write.Stage.Released r && r.attempt().equals(sender)) {
            change(machine -> machine.onSilence(context.now()));
          }
        }
      }
    }
  }

  /** The worker waits on for the tool's own time-out, so a late reply still settles the write. */
  private void checkTimeout() {
    if (state.stage() instanceof Write.Stage.Released released) {
      CallLimits limits = limits();
      if (senders.isOverdue(released.attempt().call(), limits, alarm)) {
        change(
            machine -> {
              machine.onOverdue(limits.timeoutReason(), context.now());
              machine.onLate(released.attempt().call());
            });
      }
    }
  }

  private void releaseFrom(long at) {
    long workerlessSince = workerlessAt;
    workerlessAt = Alarms.NEVER;
    boolean paused = context.node.catalog().pausesWrites();
    boolean wasHeld = held;
    held = context.holds(order(), tool());
    if (held != wasHeld) {
      onChange.run();
    }
    if (held || paused || context.now() < at) {
      leaveQueue();
      kept.putDown();
      boundWorkerDueBy = Alarms.NEVER;
      alarm.ringBy(held || paused ? context.now() + Backoff.RECHECK_MILLIS : at);
      return;
    }
    if (!isCleared()) {
      change(machine -> machine.askPerson(new Write.Stage.InDoubt(Write.RESTORED)));
      return;
    }
    if (step == null && !order().id().isNotice()) {
      return; // Until it is attached.
    }
    if (machine().hasNeverLeft() && isRedefined()) {
      if (!kept.takeUp(this::wake)) {
        return;
      }
      rebind();
      kept.putDown();
    }
    String stranded = RequestShape.whyStranded(tool());
    if (stranded != null && machine().hasNeverLeft()) {
      change(machine -> machine.onNoWorker(stranded));
      return;
    }
    if (state.tries().allow(Decision.FAIL) && !machine().hasNeverLeft() && hasLeftItsPool()) {
      change(machine -> machine.refuse(MOVED));
      return;
    }
    WorkerId bound = boundWorker();
    if (bound != null && !workers().takesCalls(bound)) {
      awaitBoundWorker();
      return;
    }
    boundWorkerDueBy = Alarms.NEVER;
    if (tool().pool() != null && !workers().hasTaker()) {
      awaitPool(workerlessSince);
      return;
    }
    if (ticket == null) {
      ticket = parts.queue().join(target(), order().workflowStartedAt(), this::wake);
      queuedAt = context.now();
      admittedAt = Alarms.NEVER;
    }
    // Room comes last, or a write that queues at a limit would keep it from those that could go.
    if (!ticket.isGranted()) {
      kept.putDown();
      limitWaitBehindItself(at);
      return;
    }
    if (!kept.takeUp(this::wake)) {
      return;
    }
    String dropped = state.tries().allow(Decision.FAIL) ? droppedArgument() : null;
    if (dropped != null) {
      change(machine -> machine.refuse(dropped));
      return;
    }
    WorkerGroup workers = workers();
    boolean first = state.attempts() == 0;
    WorkerId chosen =
        first && preferred != null && workers.takesCalls(preferred) ? preferred : bound;
    WorkerId stagedAt = staging.worker();
    if (bound == null && stagedAt != null && workers.takesCalls(stagedAt)) {
      chosen = stagedAt;
    }
    WorkerId worker = chosen != null ? chosen : first ? workers.pick() : workers.pickForRetry();
    // A pick can lag behind a link's end. Such an attempt would be taken back and made again.
    if (worker == null || !workers.takesCalls(worker)) {
      leaveQueue();
      alarm.ringBy(context.now() + Backoff.RECHECK_MILLIS);
      return;
    }
    admittedAt = Math.min(admittedAt, context.now());
    boolean staged = workers.stagesCalls(worker);
    if (!staged || staging.isReadyAt(worker, order(), alarm)) {
      release(worker, ticket, staged);
    }
  }

  /** A resend that waits for the places of its own attempts would undo its step's time-out. */
  private void limitWaitBehindItself(long dueAt) {
    if (step == null || tool().maxConcurrency() == 0) {
      return;
    }
    CallLimits ofStep = step.limits(tool());
    long ownPlaces =
        state.senders().stream()
            .map(Write.Intent::call)
            .filter(call -> senders.isOverdue(call, ofStep, alarm))
            .filter(call -> !senders.isOverdue(call, limitsOfTool(), alarm))
            .count();
    if (ownPlaces >= tool().maxConcurrency()) {
      long endsAt = state.retryUntil() + Math.max(0, queuedAt - dueAt);
      if (context.now() >= endsAt) {
        change(WriteMachine::onOutOfRetryTime);
      } else {
        alarm.ringBy(endsAt);
      }
    }
  }

  private CallLimits limits() {
    return step == null ? limitsOfTool() : step.limits(tool());
  }

  private CallLimits limitsOfTool() {
    return new CallLimits(tool(), tool().timeoutMillis(), tool().retryForMillis(), false);
  }

  /** A resend prefers its original's worker, since another may have a newer secret. */
  private @Nullable WorkerId boundWorker() {
    Write.Intent original = machine().toEqual();
    boolean comparable = state.digest() instanceof Write.OriginalDigest.Known;
    return original == null || (comparable && !workers().takesCalls(original.worker()))
        ? null
        : original.worker();
  }

  private WorkerGroup workers() {
    return context.node.workers().groupFor(namespace(), tool());
  }

  /** No time counts for which the cluster may be to blame. A new leader counts afresh. */
  private void awaitPool(long since) {
    leaveQueue();
    kept.putDown();
    long now = context.now();
    long lookAt = now + Backoff.POOL_RECHECK_MILLIS;
    if (!workers().isCutOff()) {
      workerlessMillis += Math.max(0, now - since);
      long left = limits().retryForMillis() - workerlessMillis;
      if (left <= 0) {
        workerlessMillis = 0;
        change(machine -> machine.onNoWorker(Backoff.noWorkerFor(tool())));
        return;
      }
      workerlessAt = now;
      lookAt = Math.min(lookAt, now + left);
    }
    alarm.ringBy(lookAt);
  }

  private void awaitBoundWorker() {
    leaveQueue();
    kept.putDown();
    if (boundWorkerDueBy == Alarms.NEVER || workers().isCutOff()) {
      boundWorkerDueBy = context.now() + BOUND_WORKER_MILLIS;
    }
    if (context.now() >= boundWorkerDueBy) {
      change(WriteMachine::onBoundWorkerGone);
    } else {
      alarm.ringBy(context.now() + Backoff.RECHECK_MILLIS);
    }
  }

  private @Nullable String droppedArgument() {
    Json args = order().args();
    return step == null
        ? UnusedArgs.ofNotice(tool(), args)
        : UnusedArgs.ofWrite(
            step, requireNonNull(pinnedTool), tool(), args, Dialect.of(order().rules()));
  }

  /** A notice has no step to say which definition it would use. */
  private Tool toolInCatalog() {
    if (runbookOfNotice == null) {
      runbookOfNotice = ToolChoice.runbookOf(context, order().id());
    }
    return ToolChoice.of(
        context.node.catalog(), namespace(), order().runbook(), runbookOfNotice, tool());
  }

  private boolean hasLeftItsPool() {
    Tool current = context.node.catalog().tool(namespace(), tool().name());
    return current != null && !Objects.equals(current.pool(), tool().pool());
  }

  private boolean isRedefined() {
    return !currentTool.get().source().equals(tool().source());
  }

  /** Its first attempt uses the definition of that moment, however long it has waited. */
  private void rebind() {
    leaveQueue();
    kept.redefine(currentTool.get());
    senders = new Senders(context, parts.allowances(), order().id(), tool(), this::wake);
    change(WriteMachine::onRedefined);
    log();
  }

  private void release(WorkerId worker, GateQueue.Ticket granted, boolean staged) {
    long now = context.now();
    long within = machine().sendWithinMillis(lateAttempts, now);

    // The reading is an old one, so the deadline can only fall earlier than intended.
    long reading = workers().clockMillis(worker);
    long deadline = Math.min(reading + within, workflowDeadlineAt(worker));
    boolean resend = machine().isResend();
    Long forgottenAt = machine().forgottenAt();
    var attempt =
        new Write.Intent(new Seals(context).nextWrite(worker, order().id()), worker, deadline);
    boolean limited = tool().maxConcurrency() > 0 || tool().maxRate() > 0;
    CallGate.Permit permit = granted.use();
    long limitedMillis =
        limited ? Math.max(0, admittedAt - queuedAt - permit.guessWaitMillis()) : 0;
    change(machine -> machine.release(attempt, bytesMayVary(), limitedMillis, now));
    ticket = null;
    senders.expect(attempt, within, permit);
    WriteId id = order().id();
    Write.Intent original = state.original();
    var plain =
        new ToolCall(
                attempt.call(),
                id.workflow(),
                id.step(),
                order().tool(),
                order().args(),
                false,
                order().idempotencyKey(),
                order().traceParent(),
                limits().stopsWaitingFirst() ? Long.valueOf(limits().timeoutMillis()) : null,
                null,
                null,
                null,
                order().rules())
            .like(original == null ? null : original.call());
    ToolCall timed = (order().sharedKey() != null ? plain.wantingAge() : plain).wantingTimes();
    ToolCall marked = resend ? timed.asResend() : timed;
    // The deadline only bounds its first byte, and a connection can stall.
    ToolCall call = forgottenAt == null ? marked : marked.cuttingAt(reading + forgottenAt - now);
    context.pendingFacts.then(
        namespace(),
        () -> blamed(() -> dispatch(worker, new ToWorker.Release(call, id, deadline), staged)));
  }

  /** On the worker's clock. */
  private long workflowDeadlineAt(WorkerId worker) {
    return workflowDeadline == Alarms.NEVER
        ? Alarms.NEVER
        : workers().clockAtLeastMillis(worker) + workflowDeadline - context.now();
  }

  /**
   * The one place where a write leaves: after its intent, and so every earlier step, is durable.
   */
  private void dispatch(WorkerId worker, ToWorker.Release release, boolean staged) {
    CallId call = release.call().id();
    // While this intent was on its way, an earlier attempt's late success may have settled the
    // write, or the loss of its worker have had it taken back.
    if (state.stage().isSettled() || !state.tries().isOpen(call)) {
      senders.onEnded(call, new Outcome.NotSent(), 0);
    } else if (mustWait() || !workers().takesCalls(worker) || (staged && !staging.isFresh())) {
      // A commit can take seconds, in which a hold may have been answered, or its worker have died.
      withhold(call);
    } else if (state.tries().noEarlierHasLeft() && isRedefined()) {
      withhold(call);
    } else {
      prepareForDigest(worker, release.call().original());
      context.send(worker, staged ? staging.go(release) : release);
      senders.onDispatched(call);
      Write.Intent waiting = machine().awaitingGoAhead();
      if (waiting == null || !waiting.call().equals(call)) {
        senders.onFreeToLeave(call);
      }
    }
  }

  private void prepareForDigest(WorkerId worker, @Nullable CallId original) {
    if (original == null) {
      return;
    }
    digestWaits.expect(order().id(), original);
    if (state.digest() instanceof Write.OriginalDigest.Known(String value)) {
      var compare = new Downlink.Compare(new Uplink.Fingerprint(original, value));
      context.emit(new Effect.Advise(worker, compare));
    }
  }

  /** The last look at a dispatched attempt, which any thread may take. */
  public boolean mayLeave(CallId call) {
    if (state.halted() || mustWait()) {
      keptBack = call;
      return false;
    }
    return true;
  }

  private boolean mustWait() {
    return context.node.catalog().pausesWrites() || context.holds(order(), tool());
  }

  private void withhold(CallId call) {
    senders.onEnded(call, new Outcome.NotSent(), 0);
    change(machine -> machine.withhold(call, context.now()));
  }

  /** A restore forgets when it was last sent, and only a release by this cluster tells it again. */
  private @Nullable Boolean madeBeforeRestore() {
    boolean restored = context.node.catalog().restore() != null && state.lastSentAt() == null;
    return restored ? true : null;
  }

  /** Null unless a lost majority may have taken its key's grant with it. */
  private @Nullable Long windowToGrantAgain() {
    if (isCleared() || !context.hasLostAMajority()) {
      return null;
    }
    // Its step may have carried on, and then never attaches it.
    Json source = ToolChoice.runbookBehind(context, order().id());
    if (source == null) {
      return null;
    }
    Runbook runbook = Runbook.of(source);
    int index = runbook.indexOf(order().id().step());
    return index < 0 ? null : Long.valueOf(runbook.steps().get(index).idempotencyWindowMillis());
  }

  public void reportToKeyShard() {
    KeyId key = requireNonNull(order().sharedKey());
    Doubt doubt = doubt();
    reported = true;
    KeyMessage report =
        switch (state.stage()) {
          case Write.Stage.Due _,
              Write.Stage.Released _,
              Write.Stage.Checking _,
              Write.Stage.InDoubt _ ->
              new KeyMessage.Unsettled(
                  key, order().id(), state.revision(), doubt, windowToGrantAgain());
          case Write.Stage.Failed _, Write.Stage.Withdrawn _ ->
              new KeyMessage.Settled(key, order().id(), null);
          case Write.Stage.Applied(
                  Json output,
                  var error,
                  _,
                  long at,
                  var notBefore,
                  var settledBy) ->
              new KeyMessage.Settled(
                  key,
                  order().id(),
                  new SharedKey.Receipt(
                      args(),
                      output,
                      error,
                      state.resolved(),
                      at,
                      madeBeforeRestore(),
                      machine().earliestAppliedBy(Migrations.hasFirstRules(order())),
                      notBefore,
                      settledBy));
        };
    int revision = state.revision();
    context.pendingFacts.then(
        namespace(),
        () -> {
          // A later state may have replaced this one in its batch, and has a report of its own.
          // The end of a doubt cannot wait for that one, which an echo might overtake.
          if (revision == state.revision() || doubt == null) {
            parts.mail().send(key.shard(context.seat.shards()), report);
          }
        });
  }

  /**
   * Whether neither a step nor a shared key depends on it any more. Nor may a limit: only from the
   * log can a new leader learn that a write is still at its tool.
   */
  private boolean isSpent() {
    return state.detached()
        && !senders.holdPlaces()
        && switch (state.stage()) {
          case Write.Stage.Due _, Write.Stage.Released _, Write.Stage.Checking _ -> false;
          case Write.Stage.Failed _, Write.Stage.Withdrawn _ -> true;
          case Write.Stage.InDoubt _ ->
              order().sharedKey() == null && !isNoticeKeptBack() && !awaitsItsSender();
          case Write.Stage.Applied _ -> order().sharedKey() == null || recorded;
        };
  }

  /** A silent worker may yet say that it never sent a notice, which can then be sent. */
  private boolean awaitsItsSender() {
    return order().id().isNotice()
        && !state.halted()
        && !state.senders().isEmpty()
        && context.now() < state.firstAt() + SILENT_SENDER_MILLIS;
  }

  boolean isNoticeKeptBack() {
    return order().id().isNotice() && !isCleared();
  }

  private void forget() {
    forgotten = true;
    if (leftBytes > 0) {
      context.node.timeshare().leftWrites(namespace(), -leftBytes);
    }
    leaveQueue();
    kept.putDown();
    alarm.clear();
    context.pendingFacts.record(
        namespace(), order().id(), new Fact.WriteForgotten(order().id()), 0);
    onForgotten.run();
  }

  void resign() {
    leaveQueue();
  }

  private void leaveQueue() {
    staging.withdraw();
    if (ticket != null) {
      ticket.giveUp();
      ticket = null;
    }
  }

  private String namespace() {
    return order().id().workflow().namespace();
  }

  private CallGate.Target target() {
    return new CallGate.Target(
        namespace(),
        order().runbook(),
        tool(),
        ArgsPortions.bucketOf(tool(), this::args),
        Priority.of(order().priority()),
        patientUntil());
  }

  /** What a workflow that came to wait for its shared key now could have as its deadline. */
  private long claimantsDeadline() {
    return order().sharedKey() != null && mayHoldUpADeadline()
        ? context.now() + context.node.catalog().shortestDeadlineMillis(namespace(), tool().name())
        : Alarms.NEVER;
  }

  /**
   * Nobody knows how much of the time to a deadline can be spared, so a write waits for no guess if
   * one depends on it. A resend must leave while its tool remembers the key.
   */
  private long patientUntil() {
    long now = context.now();
    if (workflowDeadline != Alarms.NEVER || mayHoldUpADeadline()) {
      return now;
    }
    long safe = machine().lastSafeAt();
    return safe == Alarms.NEVER ? safe : now + (safe - now) / 2;
  }

  /**
   * The time that it gets for refusals that guesses may have caused. Deadlines must still be met.
   */
  private long spareMillis() {
    long now = context.now();
    boolean optional = step != null && (step.continuesOnError() || step.continuesPerItem());
    long deadline = Math.min(optional ? workflowDeadline : Alarms.NEVER, claimantsDeadline());
    return Math.min(Backoff.patientUntil(now, deadline) - now, ServerGate.AFTERMATH_MILLIS);
  }

  /** Whether another workflow that has one may be waiting for its key or its place. */
  private boolean mayHoldUpADeadline() {
    boolean awaited =
        order().sharedKey() != null
            || tool().maxRate() > 0
            || context.node.gate().countsExactly(tool());
    return awaited
        && context.node.catalog().shortestDeadlineMillis(namespace(), tool().name())
            != Alarms.NEVER;
  }
}
