package dev.forkline.core.shard.reads;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.protocol.Handover;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.permits.GateQueue;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.Pause;
import dev.forkline.core.shard.term.Seals;
import dev.forkline.core.sharing.Requirement;
import dev.forkline.core.speculation.Outlook;
import dev.forkline.core.speculation.Planner.HedgeWatcher;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.RequestPause.Origin;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.CallLimits;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The attempts at one version of a read, and the real result of the first that ends it. */
public final class ReadCall implements Outlook.Call {
  private static final long SEND_WITHIN_MILLIS = 2000;

  /** How soon, and how often, a guess asks again while the gate fetches room from other nodes. */
  private static final long ROOM_MILLIS = 25;

  private static final int MAX_ASKS_FOR_ROOM = 3;

  /** How often a read that has timed out asks the gate whether it may go again. */
  private static final long ASK_TO_RETRY_MILLIS = 2000;

  private static final WorkerId NO_WORKER = new WorkerId("", "");

  private final WorkflowReads reads;
  private final Context context;
  private final Step step;
  private final Tool tool;
  private final CallLimits limits;
  private final Version version;
  private final CallRoom room;
  private final RetryTime time = new RetryTime();

  /** Why its tool, as now defined, must not be called with these arguments. */
  private final @Nullable String unsendable;

  /** Null unless its workflow may share the calls of this tool. */
  private @Nullable Sharer sharer;

  /** Open attempts, and finished ones whose worker holds a result. */
  private final List<ReadAttempt> attempts = new ArrayList<>(1);

  private GateQueue.@Nullable Ticket ticket;
  private @Nullable ReadAttempt winner;
  private @Nullable Json output;
  private @Nullable JsonNode view;
  private @Nullable String error;
  private @Nullable String setback;
  private int tries;

  /** Whether its tries are counted on from an earlier leader's, and so hold those it adopts. */
  private boolean countsOn;

  private int failures;
  private int unsent;
  private int asksForRoom;
  private long freshFrom = Long.MIN_VALUE;
  private long adoptsFrom = Long.MAX_VALUE;
  private long keptFrom = Long.MAX_VALUE;
  private long queuedAt;

  /** Until when its tool may be working on an attempt that this leader cannot follow. */
  private long unseenUntil;

  /** The latest attempt that failed by the step's own time-out, while the tool still has it. */
  private @Nullable ReadAttempt abandoned;

  /** Whether the next attempt follows a time-out, and so waits until the gate takes it. */
  private boolean timedOut;

  private int timeouts;

  /** Until then, the gate takes that attempt only if the tool is answering. */
  private long restedAt;

  private boolean inTurn;
  private boolean retired;

  ReadCall(WorkflowReads reads, Context context, Step step, Tool tool, Version version) {
    this.reads = reads;
    this.context = context;
    this.step = step;
    this.tool = tool;
    limits = step.limits(tool);
    this.version = version;
    room = new CallRoom(reads.room(step), version.args());
    unsendable = reads.droppedArgument(step, tool, version);
    sharer = unsendable == null ? reads.sharer(this, tool) : null;
  }

  /**
   * Counts an earlier leader's attempt, if that leader would have. A new leader begins the turn
   * again, but the step's turn came only once. Returns whether it has kept one.
   */
  public boolean keepAdopted(long freshThen) {
    adoptsFrom = freshThen;
    attempts.forEach(this::keepIfAdopted);
    return keptFrom != Long.MAX_VALUE;
  }

  private void keepIfAdopted(ReadAttempt attempt) {
    if (attempt.kind == ReadAttempt.Kind.ADOPTED && attempt.sentAt >= adoptsFrom) {
      keptFrom = Math.min(keptFrom, attempt.sentAt);
      freshFrom = Math.min(freshFrom, keptFrom);
    }
  }

  /**
   * Its step's turn has come: only attempts sent from {@code freshFrom} on can count, and retries
   * end by {@code endsBy}.
   */
  public void takeTurn(long freshFrom, long endsBy) {
    if (!inTurn) {
      inTurn = true;
      this.freshFrom = Math.min(freshFrom, keptFrom);
      time.takeTurn(endsBy);
      timedOut = false;
      timeouts = 0;
      if ((winner != null && winner.sentAt < this.freshFrom)
          || (sharer != null && sharer.dropIfSentBefore(freshFrom))) {
        winner = null;
        output = null;
        view = null;
        error = null;
        account();
      }
    }
    require();
  }

  /** Goes on with the retries that an earlier leader logged. */
  void inherit(Progress.Retry logged, long skewMillis) {
    time.inherit(logged, skewMillis, context.now());
    if (logged.notBefore() > 0) {
      reads.pauses.inheritEnd(version, tool, logged.notBefore() + skewMillis);
    }
    tries = Math.max(tries, requireNonNullElse(logged.tries(), 0));
    countsOn = true;
    failures++;
    if (logged.abandoned() != null && abandoned == null) {
      abandoned = standIn(logged.abandoned(), context.now());
      setback = limits.timeoutReason();
    }
  }

  Progress.@Nullable Retry retryToLog(int item) {
    if (isSettled()) {
      return null;
    }
    long since = ticket != null && isQueueingExcused() ? queuedAt : room.waitingSince();
    long notBefore = context.hasFormat(Formats.FOURTH) ? 0 : hold(true).until();
    return time.toLog(
        item, version.tool(), notBefore, since, abandoned == null ? null : abandoned.id, tries);
  }

  /** An attempt that no worker keeps for this leader, and so none to forget. */
  private ReadAttempt standIn(CallId id, long at) {
    var attempt = new ReadAttempt(id, NO_WORKER, this, ReadAttempt.Kind.ADOPTED, false, at, null);
    attempt.repliedAt = at;
    return attempt;
  }

  private boolean isAbandonedAtTool() {
    return abandoned != null && reads.isAtTool(abandoned.id);
  }

  /** Makes sure that a confirmed attempt is open, queued or due. */
  void require() {
    if (retired || isSettled() || ownOpen() > 0) {
      return;
    }
    // It keeps no permit that it cannot use now: if no plan wants it again, nothing would free
    // that.
    long now = context.now();
    ReadPauses.Hold hold = hold(true);
    time.waitUntil(hold.until());
    if (!reads.maySend(version)) {
      time.stalledSince(Math.max(now, time.retryAt()));
      leaveQueue();
      return;
    }
    if (inTurn && failsUnsent(hold)) {
      reads.wake();
      return;
    }
    if (unsendable != null) {
      return;
    }
    if (time.takeIfDue(now) && timedOut) {
      askToRetry(now);
    }
    if (now < time.retryAt()) {
      leaveQueue();
      reads.wakeAt(time.retryAt());
      return;
    }
    Sharer sharing = sharer;
    if (sharing == null) {
      queueOrSend();
    } else if (!sharing.spares(
        ticket == null ? !sharing.hasStoodBy() : ticket.isGranted(), this::require)) {
      queueOrSend();
      sharing.standBy();
    }
  }

  /** Fails it if it must not be sent, or not before its time is over. Returns whether it did. */
  private boolean failsUnsent(ReadPauses.Hold hold) {
    if (unsendable != null) {
      win(standIn(context.nextCall(), context.now()), null, unsendable);
    } else if (hold.failure() != null) {
      tries = Math.max(tries, 1); // The refused attempt may have been under another name.
      giveUp(standIn(context.nextCall(), context.now()), hold.failure());
    }
    return isSettled();
  }

  /** The only place that reads the pauses. Every order passes it just before it leaves. */
  private ReadPauses.Hold hold(boolean confirmed) {
    long now = context.now();
    return confirmed && inTurn
        ? reads.pauses.ofNeeded(
            version, tool, time.until(now + retryMillisLeft()), isPressed(), now)
        : reads.pauses.ofOptional(version, tool);
  }

  boolean isPaused(boolean confirmed) {
    return hold(confirmed).until() > context.now();
  }

  private WorkerGroup workers() {
    return context.node.workers().groupFor(version.workflow().namespace(), tool);
  }

  /** A pool with no worker is like a tool that is down, unless the cluster may be to blame. */
  private void awaitWorker() {
    long now = context.now();
    long lookAt = now + Backoff.POOL_RECHECK_MILLIS;
    if (ticket != null) {
      excuseQueueing();
    }
    leaveQueue();
    if (!inTurn || workers().isCutOff()) {
      time.stalledSince(now);
    } else {
      time.start(now + retryMillisLeft());
      if (now >= time.until()) {
        win(standIn(context.nextCall(), now), null, Backoff.noWorkerFor(tool));
        reads.wake();
        return;
      }
      lookAt = Math.min(lookAt, time.until());
    }
    time.waitUntil(lookAt);
    reads.wakeAt(time.retryAt());
  }

  private void queueOrSend() {
    if (tool.pool() != null && !workers().hasTaker()) {
      awaitWorker();
      return;
    }
    if (ticket == null) {
      if (!room.admits(inTurn, context.now())) {
        return;
      }
      time.extend(room.takeWaitedMillis());
      ticket =
          reads
              .queue()
              .join(reads.target(tool, version), reads.startedAt(), () -> guarded(this::require));
      queuedAt = context.now();
    }
    if (!ticket.isGranted()) {
      limitWaitBehindItself();
    } else {
      excuseQueueing();
      CallGate.Permit permit = ticket.use();
      ticket = null;
      if (!send(ReadAttempt.Kind.CONFIRMED, false, permit)) {
        time.stalledSince(context.now());
        time.waitUntil(context.now() + Backoff.RECHECK_MILLIS);
        reads.wakeAt(time.retryAt());
      }
    }
    account();
  }

  void guarded(Runnable work) {
    reads.guarded(work);
  }

  private void account() {
    room.hold(retired ? 0 : ownOpen(), retired ? null : output);
  }

  StepRoom room() {
    return room.step();
  }

  private boolean isQueueingExcused() {
    return limits.excusesQueueing() && !isAbandonedAtTool();
  }

  private void excuseQueueing() {
    if (isQueueingExcused()) {
      time.extend(context.now() - queuedAt);
    }
  }

  /** A retry that queues behind the attempt that it replaces would undo the step's time-out. */
  private void limitWaitBehindItself() {
    if (abandoned == null || !inTurn || abandoned.sentAt < freshFrom) {
      return;
    }
    // If that attempt was not the serial run's, the serial run's own would have taken as long.
    long begunAt = Math.max(reads.turnAt(), abandoned.repliedAt - limits.timeoutMillis());
    time.start(begunAt + Math.max(limits.timeoutMillis(), limits.retryForMillis()));
    if (context.now() < time.until()) {
      reads.wakeAt(time.until());
    } else if (isAbandonedAtTool()) {
      giveUp(abandoned, limits.timeoutReason());
      reads.wake();
    } else {
      reads.wakeAt(context.now() + ASK_TO_RETRY_MILLIS); // Its worker may yet tell a new leader.
    }
  }

  /** The last attempt needs no leave, so a step fails no later and on no less evidence. */
  private void askToRetry(long now) {
    if (now >= time.until()
        || context.node.gate().takesRetry(reads.target(tool, version), now >= restedAt, now)) {
      timedOut = false;
    } else {
      time.pauseUntil(Math.min(time.until(), now + ASK_TO_RETRY_MILLIS));
    }
  }

  /**
   * Starts a guessed or hedged attempt now, if the gate has room. One that failed is not redone.
   */
  void speculate(CallGate.Bid bid, boolean guessed, @Nullable HedgeWatcher watcher) {
    boolean useful =
        !isSettled()
            && ticket == null
            && (bid.hedge() ? (bid.isRescue() || open() == 1) && waiting() > 0 : ownOpen() == 0);
    if (!useful
        || failures > 0
        || isPaused(false)
        || unsendable != null
        || !reads.maySend(version)) {
      return;
    }
    Sharer sharing = sharer;
    if (sharing == null || bid.hedge()) {
      bidAndSend(bid, guessed, watcher);
    } else if (!sharing.sparesGuess(() -> speculateLate(bid, guessed))) {
      bidAndSend(bid, guessed, watcher);
      sharing.standBy();
    }
  }

  /** An operator may have switched guessing off while the keeper decided who calls. */
  private void speculateLate(CallGate.Bid bid, boolean guessed) {
    if (reads.mayGuess(tool)) {
      speculate(bid, guessed, null);
    }
  }

  /** Uses another workflow's call if there is one, which costs its tool nothing. */
  void watch() {
    if (sharer != null && !isSettled() && reads.maySend(version)) {
      sharer.watch();
    }
  }

  private void bidAndSend(CallGate.Bid bid, boolean guessed, @Nullable HedgeWatcher watcher) {
    if (!room.admits(false, context.now())) {
      return;
    }
    CallGate.Target target = reads.target(tool, version);
    CallGate.Permit permit = context.node.gate().speculative(target, bid, context.now());
    if (permit == null) {
      if (asksForRoom < MAX_ASKS_FOR_ROOM && context.node.gate().expectsRoom(target)) {
        reads.wakeAt(context.now() + (ROOM_MILLIS << asksForRoom++));
      }
    } else if (!send(
        bid.hedge() ? ReadAttempt.Kind.HEDGE : ReadAttempt.Kind.GUESS, guessed, permit)) {
      permit.settle(false, context.now());
    } else if (watcher != null && ownOpen() == 2) {
      List<ReadAttempt> both = attempts.stream().filter(this::isAwaited).toList();
      HedgedPair.watch(both.getFirst(), both.getLast(), watcher);
    }
    account();
  }

  private boolean send(ReadAttempt.Kind kind, boolean guessed, CallGate.Permit permit) {
    WorkerId worker = workers().pick();
    if (worker == null) {
      permit.end(new Outcome.NotSent(), 0, context.now());
      return false;
    }
    var attempt =
        new ReadAttempt(
            new Seals(context).nextRead(worker, version(), limits.tool().source()),
            worker,
            this,
            kind,
            guessed,
            context.now(),
            permit);
    add(attempt);
    reads.wakeAt(permit.lostAt());
    if (sharer != null) {
      sharer.onSending(
          attempt, attempts.stream().filter(this::isAwaited).findFirst().orElse(attempt));
    }
    reads.dispatch(attempt, step, limits.tool());
    return true;
  }

  /** It grows each time that it was too short, so that a slow worker still gets the call out. */
  long sendWithinMillis() {
    return SEND_WITHIN_MILLIS << Math.min(unsent, 4);
  }

  /** Counts an attempt as this call's. */
  void add(ReadAttempt attempt) {
    for (ReadAttempt other : attempts) {
      if (isAtTool(other)) {
        other.doubled = true;
        attempt.doubled = true;
      }
    }
    attempts.add(attempt);
    keepIfAdopted(attempt);
    if (attempt.kind == ReadAttempt.Kind.ADOPTED) {
      mayHaveUnseenCopy(); // The attempt beside it may have failed, or be with a silent worker.
    }
    tries += countsOn && attempt.kind == ReadAttempt.Kind.ADOPTED ? 0 : 1;
    leaveQueue();
  }

  /** The worker keeps this time, so that a lost order or a dead worker never fails the step. */
  @Nullable Long overdueMillis() {
    return limits.stopsWaitingFirst() ? limits.timeoutMillis() : null;
  }

  void onOverdue(ReadAttempt attempt, long pauseMillis) {
    var outcome = new Outcome.Unknown(limits.timeoutReason(), pauseMillis);
    attempt.pausedAt = context.now();
    attempt.tookMillis = limits.timeoutMillis();
    notePause(attempt, outcome);
    if (attempt.repliedAt == 0) {
      attempt.repliedAt = context.now();
      onEnded(attempt, outcome);
      if (pauseMillis > 0) {
        reads.forget(attempt); // That stops its job. Its worker keeps the pause all the same.
      }
      attempt.overdue = true;
      abandoned = attempt;
    }
  }

  void onEnded(ReadAttempt attempt, Outcome outcome) {
    if (attempt.equals(abandoned)) {
      abandoned = null;
      queuedAt = context.now();
    }
    if (retired || isSettled() || attempt.overdue) {
      return;
    }
    Pause pause = Pause.in(outcome);
    if (attempt.sentAt >= freshFrom) {
      switch (unlessTooSlow(attempt, outcome)) {
        case Outcome.Succeeded(Json real, _) -> {
          if (room.keeps(real, inTurn, !step.isForEach())) {
            win(attempt, real, null);
          }
        }
        case Outcome.Rejected _ when reads.isPrepared(attempt.sentAt) -> {}
        case Outcome.Rejected(_, boolean conflict) when mayBeForACopy(attempt, conflict) -> {
          long now = context.now();
          long latest = attempt.doubled ? Alarms.NEVER : Math.max(now + 1, unseenUntil);
          time.waitUntil(Backoff.retryAt(attempt.id, ++failures, 0, now, latest));
        }
        case Outcome.Rejected(String reason, _) -> win(attempt, null, reason);
        case Outcome.NotApplied(String reason, _, _) -> retry(attempt, reason, pause);
        case Outcome.Unknown(String reason, _) -> retry(attempt, reason, pause);
        case Outcome.NotSent() -> {
          unsent++;
          excuse(attempt);
          time.waitUntil(context.now() + 1);
        }
      }
    }
    if (winner == null) {
      if (sharer != null) {
        sharer.onFailed(attempt);
      }
      attempts.remove(attempt);
      attempt.settle(false, context.now());
      if (pause == null) {
        reads.forget(attempt);
      } else {
        reads.forgetOnceLogged(attempt);
      }
    }
    account();
    reads.wake();
  }

  /** Whether the tool may have rejected it only because it had the same request open. */
  private boolean mayBeForACopy(ReadAttempt rejected, boolean conflict) {
    return conflict
        ? rejected.doubled || rejected.sentAt < unseenUntil
        : rejected.doubled
            && attempts.stream().takeWhile(it -> !it.equals(rejected)).anyMatch(ReadCall::isAtTool);
  }

  private void mayHaveUnseenCopy() {
    unseenUntil = Math.min(context.now() + limits.timeoutMillis(), reads.patientUntil());
  }

  private static boolean isAtTool(ReadAttempt attempt) {
    return attempt.repliedAt == 0 && !attempt.lost;
  }

  /** The time of a poll or to a deadline runs on, so any wait could change the result. */
  private boolean isPressed() {
    return step.poll() != null || reads.hasDeadline();
  }

  /** A {@code Retry-After} holds whichever attempt got it, even one that no longer counts. */
  void notePause(ReadAttempt attempt, Outcome outcome) {
    Pause pause = Pause.in(outcome);
    if (pause != null && reads.isToCome(version)) {
      reads.pauses.note(attempt, tool, pause, originOf(attempt));
      reads.wake();
    }
  }

  private Origin originOf(ReadAttempt refused) {
    if (refused.guessed || (refused.kind == ReadAttempt.Kind.HEDGE && isPressed())) {
      return Origin.EXTRA;
    }
    return refused.wasCrowdedOut() || refused.overdue || retired ? Origin.UNSURE : Origin.SERIAL;
  }

  /** The attempt has told nothing of its tool, so the time since its order is the cluster's. */
  private void excuse(ReadAttempt wasted) {
    if (inTurn && wasted.kind == ReadAttempt.Kind.CONFIRMED && !wasted.lost && open() == 0) {
      time.stalledSince(Math.max(wasted.sentAt, reads.turnAt()));
    }
  }

  /** A report that the attempt was overdue may have been lost, or gone to an earlier leader. */
  private Outcome unlessTooSlow(ReadAttempt attempt, Outcome outcome) {
    boolean late = limits.stopsWaitingFirst() && attempt.tookMillis > limits.timeoutMillis();
    return late && !(outcome instanceof Outcome.NotSent)
        ? new Outcome.Unknown(limits.timeoutReason(), 0)
        : outcome;
  }

  private void win(ReadAttempt attempt, @Nullable Json real, @Nullable String failure) {
    winner = attempt;
    output = real;
    error = failure;
    stopSeeking();
  }

  /** Takes the reply to another workflow's call, which has met this one's {@link Requirement}. */
  void borrow(Json real) {
    if (room.keeps(real, inTurn, !step.isForEach())) {
      output = real;
      leaveQueue();
    } else {
      sharer = null; // Or it would be handed the same reply again at once.
    }
    account();
    reads.wake();
  }

  /** Takes the reply that a preparation in another shard got for the same request. */
  public void receive(Handover.Read read, long sentAt) {
    if (room.keeps(read.output(), false, false)) {
      // No worker keeps it for this shard, so it is not among the attempts to forget.
      var attempt =
          new ReadAttempt(
              context.nextCall(), NO_WORKER, this, ReadAttempt.Kind.ADOPTED, true, sentAt, null);
      attempt.tookMillis = read.tookMillis();
      attempt.repliedAt = Math.min(context.now(), sentAt + read.tookMillis());
      attempt.shared = read.shared();
      tries += read.shared() ? 0 : 1;
      win(attempt, read.output(), null);
    }
    account();
  }

  /** It waits for another workflow's call, and needs no place at the tool for that. */
  void onJoined() {
    if (ticket != null) {
      excuseQueueing();
    }
    leaveQueue();
  }

  /** Until when it may wait for another workflow's call that it joins at this time. */
  long joinsUntil(long joinedAt) {
    long from = inTurn ? Math.max(joinedAt, reads.turnAt()) : joinedAt;
    return Math.min(joinedAt + limits.timeoutMillis(), time.until(from + retryMillisLeft()));
  }

  private long retryMillisLeft() {
    return limits.retryForMillis() - (sharer == null ? 0 : sharer.lostMillis());
  }

  private void retry(ReadAttempt failed, String reason, @Nullable Pause pause) {
    long now = context.now();
    failures++;
    setback = reason;
    // The retry time is the serial run's: no guess, and no call ahead of its turn, uses it up.
    boolean counts =
        inTurn && failed.kind == ReadAttempt.Kind.CONFIRMED && !failed.lost && open() == 0;
    if (inTurn && !counts) {
      return;
    }
    boolean crowdedOut = counts && failed.wasCrowdedOut();
    if (crowdedOut && time.excusesCrowding(failed.sentAt, now)) {
      time.waitUntil(Backoff.retryAt(failed.id, failures, 0, now, Alarms.NEVER));
      return;
    }
    if (counts) {
      long orderedAt = Math.max(failed.sentAt, reads.turnAt());
      long begunAt = Math.max(orderedAt, now - failed.tookMillis);
      time.extend(begunAt - orderedAt);
      time.start(begunAt + retryMillisLeft());
    }
    timedOut = failed.tookMillis >= limits.timeoutMillis();
    if (timedOut) {
      restedAt = now + Backoff.restMillis(failed.id, ++timeouts, limits.timeoutMillis());
    }
    // Another attempt's pause is judged by itself, once the next attempt is due.
    long pauseMillis = pause == null ? 0 : pause.endsAt(failed.pausedAt) - now;
    long retryAt = Backoff.retryAt(failed.id, failures, pauseMillis, now, time.until());
    if (retryAt == Alarms.NEVER) {
      giveUp(failed, pause == null ? reason : pause.reason());
    } else {
      time.pauseUntil(Math.max(retryAt, hold(true).until()));
    }
  }

  private void giveUp(ReadAttempt last, String reason) {
    win(last, null, reason + " (gave up after " + tries + " attempts)");
  }

  void onLost(ReadAttempt attempt) {
    boolean onlyOne = inTurn && isAwaited(attempt) && open() == 1;
    if (isAtTool(attempt)) {
      mayHaveUnseenCopy();
    }
    attempt.lost = true;
    if (onlyOne) {
      time.stalledSince(Math.max(attempt.sentAt, reads.turnAt()));
    }
    if (!retired) {
      account();
      reads.wake();
    }
  }

  /** Its step is confirmed, on this call or on others. Returns the attempts to forget. */
  List<ReadAttempt> retire(boolean used) {
    retired = true;
    stopSeeking();
    account();
    // If a hedge won, the guess beside it was still needed: only one of the two is waste.
    for (ReadAttempt attempt : attempts) {
      attempt.settle(used && attempt.sentAt >= freshFrom, context.now());
    }
    return attempts;
  }

  private void stopSeeking() {
    leaveQueue();
    if (sharer != null) {
      sharer.close();
    }
  }

  void leaveQueue() {
    if (ticket != null) {
      ticket.giveUp();
      ticket = null;
    }
  }

  private boolean isSettled() {
    return winner != null || isShared();
  }

  /** Whether its output is the reply to another workflow's call. */
  public boolean isShared() {
    return winner != null ? winner.shared : sharer != null && sharer.hasTaken();
  }

  @Override
  public boolean isFree() {
    return sharer != null && tries == 0;
  }

  @Override
  public int waiting() {
    return sharer != null && sharer.isJoined() ? sharer.crowd() : 1;
  }

  long freshFrom() {
    return freshFrom;
  }

  /** The term of the leader that sent the attempt which gave its result, or 0. */
  long answeredInTerm() {
    return winner == null ? 0 : winner.id.term();
  }

  boolean hasAttemptBefore(long term) {
    return attempts.stream().anyMatch(attempt -> attempt.id.term() < term);
  }

  boolean isWinner(ReadAttempt attempt) {
    return attempt.equals(winner);
  }

  @Override
  public Version version() {
    return version;
  }

  @Override
  public boolean isInTurn() {
    return inTurn;
  }

  @Override
  public int open() {
    return ownOpen() + (sharer != null && sharer.isJoined() ? 1 : 0);
  }

  int ownOpen() {
    int open = 0;
    for (ReadAttempt attempt : attempts) {
      if (isAwaited(attempt)) {
        open++;
      }
    }
    return open;
  }

  private boolean isAwaited(ReadAttempt attempt) {
    return isAtTool(attempt) && attempt.sentAt >= freshFrom;
  }

  @Override
  public long sentAt() {
    if (winner != null) {
      return winner.sentAt;
    }
    if (sharer != null && (sharer.hasTaken() || sharer.isJoined())) {
      return sharer.sentAt();
    }
    for (ReadAttempt attempt : attempts) {
      if (isAwaited(attempt)) {
        return attempt.sentAt;
      }
    }
    return context.now();
  }

  @Override
  public long lostAt() {
    long at = 0;
    for (ReadAttempt attempt : attempts) {
      if (isAwaited(attempt)) {
        at = Math.max(at, attempt.permit == null ? Long.MAX_VALUE : attempt.permit.lostAt());
      }
    }
    return at == 0 ? Long.MAX_VALUE : at;
  }

  /** When this workflow began to wait for the attempt that gave the result. */
  public long awaitedAt() {
    return sharer != null && sharer.hasTaken() ? sharer.joinedAt() : sentAt();
  }

  public long repliedAt() {
    if (sharer != null && sharer.hasTaken()) {
      return sharer.takenAt();
    }
    return winner == null ? 0 : winner.repliedAt;
  }

  @Override
  public long tookMillis() {
    if (sharer != null && sharer.hasTaken()) {
      return sharer.tookMillis();
    }
    return winner == null ? 0 : winner.tookMillis;
  }

  public long crowdedMillis() {
    return time.crowdedMillis(sentAt());
  }

  public int tries() {
    return tries;
  }

  public Reply.@Nullable Retrying retrying() {
    return setback == null || isSettled() ? null : new Reply.Retrying(step.id(), failures, setback);
  }

  public boolean wasGuessed() {
    if (reads.isPrepared(awaitedAt())) {
      return false;
    }
    if (sharer != null && sharer.hasTaken()) {
      return sharer.wasGuessed();
    }
    return winner != null && winner.guessed;
  }

  @Override
  public @Nullable Json output() {
    return output;
  }

  @Override
  public @Nullable JsonNode view() {
    if (view == null && output != null) {
      view = step.view(output);
    }
    return view;
  }

  public @Nullable String error() {
    return error;
  }

  @Override
  public boolean hasFailed() {
    return error != null;
  }
}
