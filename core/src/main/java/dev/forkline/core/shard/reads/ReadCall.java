package dev.forkline.core.shard.reads;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.protocol.CopyMessage.Reason;
import dev.forkline.core.protocol.Handover;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.permits.GateQueue;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.Pause;
import dev.forkline.core.shard.term.RequestDigest;
import dev.forkline.core.shard.term.Seals;
import dev.forkline.core.sharing.Requirement;
import dev.forkline.core.speculation.Outlook;
import dev.forkline.core.speculation.Planner.HedgeWatcher;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.RequestPause.Origin;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.CallLimits;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One version of a read: it sends attempts until one of them gives its real result. */
public final class ReadCall implements Outlook.Call {
  private static final long SEND_WITHIN_MILLIS = 2000;
  private static final int MOST_DOUBLINGS = 4;

  private static final WorkerId NO_WORKER = new WorkerId("", "");

  private record Refusal(ReadAttempt attempt, Outcome outcome) {}

  private final WorkflowReads reads;
  private final Context context;
  private final Step step;

  /** Looked up beforehand: a bug met between a permit and its attempt would leak the permit. */
  private final boolean hasBusters;

  private Tool tool;
  private CallLimits limits;
  private Version version;
  private final CallRoom room;
  private final ReadAttempts attempts = new ReadAttempts();
  private final ReadRetries retries;
  private final ReadSpeculation speculation;

  /** Why its tool, as now defined, must not be called with these arguments. */
  private final @Nullable String unsendable;

  /** Null unless its workflow may share the calls of this tool. */
  private @Nullable Sharer sharer;

  /** Who speaks for its tool's pool, if that has one. */
  private @Nullable String holder;

  private GateQueue.@Nullable Ticket ticket;
  private @Nullable ReadResult result;
  private @Nullable SuspectFailures suspects;

  /** The latest that came with a pause, until the shards are asked whether a copy caused it. */
  private @Nullable Refusal unasked;

  private @Nullable JsonNode view;
  private int unsent;
  private boolean tried;
  private boolean inTurn;
  private long failedMillis;
  private boolean retired;

  /** Whether an early attempt has shown that only one in its turn can give a result. */
  private boolean awaitsTurn;

  /** Whether its next attempts are later than the serial run's, for a copy or a lost worker. */
  private boolean displaced;

  ReadCall(WorkflowReads reads, Context context, Step step, Tool tool, Version version) {
    this.reads = reads;
    this.context = context;
    this.step = step;
    this.tool = tool;
    hasBusters = context.hasFormat(Formats.SIXTH);
    limits = step.limits(tool);
    this.version = version;
    room = new CallRoom(reads.room(step), version.args());
    retries =
        new ReadRetries(
            reads,
            limits,
            since -> context.node.gate().sharedItsLimitWithExtraCalls(target(), since),
            this::hasTimeToAskAgain);
    speculation = new ReadSpeculation(this, attempts, reads, context);
    unsendable = reads.droppedArgument(step, tool, version);
    holder = presentHolder();
    sharer = unsendable == null ? reads.sharer(this, tool) : null;
  }

  /**
   * Counts an earlier leader's attempt, if that leader would have. A new leader begins the turn
   * again, but the step's turn came only once. Returns whether it has kept one.
   */
  public boolean keepAdopted(long freshThen) {
    return attempts.keepAdopted(freshThen);
  }

  /**
   * Its step's turn has come: only attempts sent from {@code freshFrom} on can count, and retries
   * end by {@code endsBy}.
   */
  public void takeTurn(long freshFrom, long endsBy) {
    followPool();
    if (!inTurn) {
      invariant(version.glimpse() == null, "a scout or a hint has no turn", version);
      inTurn = true;
      attempts.requireFreshFrom(freshFrom);
      dropStaleJobs();
      retries.takeTurn(endsBy, context.now());
      if (attempts.awaited() == 0) {
        retries.pauseUntil(hold(true).awaitedUntil(), context.now());
      }
      if ((sharer != null && sharer.dropIfSentBefore(freshFrom)) || hasStaleResult()) {
        dropResult();
      }
    }
    require();
    if (awaitsAJob()) {
      reads.watchPaused(version);
    }
  }

  boolean awaitsAJob() {
    return tool.endpoint().job() != null && result == null;
  }

  /** Whether a reply under its own definition would count under its tool's present one. */
  boolean wouldKeepItsReply() {
    return RequestDigest.givesTheSame(tool, reads.presentTool(step));
  }

  /** Whether all that it has, and is waiting for, holds under this definition too. */
  boolean suits(Tool changed) {
    return output() != null
        ? RequestDigest.givesTheSame(tool, changed)
        : RequestDigest.isCalledAlike(tool, changed);
  }

  /** Its next attempt, if it needs one, queues and is made by this definition. */
  void follow(Tool changed) {
    leaveQueue();
    tool = changed;
    limits = step.limits(changed);
    version = version.withTool(changed.digest());
  }

  /** Each would keep a place at its tool to its end, which the fresh job may need. */
  private void dropStaleJobs() {
    if (tool.endpoint().job() != null) {
      attempts.all().stream()
          .filter(job -> reads.isAtTool(job.id) && !attempts.isFresh(job))
          .forEach(reads::forget);
    }
  }

  private void dropResult() {
    result = null;
    view = null;
    account();
  }

  @Nullable String presentHolder() {
    return context.node.catalog().holderFor(version.workflow().namespace(), tool);
  }

  /** Nothing that a deleted pool has said counts, to this call or to any that it may share. */
  private void followPool() {
    String present = presentHolder();
    if (!Objects.equals(holder, present)) {
      holder = present;
      stopSeeking();
      sharer = sharer == null ? null : reads.sharer(this, tool);
      dropResult();
    }
  }

  private boolean hasStaleResult() {
    boolean own = sharer == null || !sharer.hasTaken();
    return own && result != null && result.sentAt() < attempts.freshFrom();
  }

  /** Goes on with the retries that an earlier leader logged. */
  void inherit(Progress.Retry logged, long skewMillis) {
    ReadAttempt overdue = logged.abandoned() == null ? null : standIn(logged.abandoned());
    retries.inherit(logged, overdue, skewMillis, context.now());
    if (logged.notBefore() > 0) {
      reads.pauses.inheritEnd(version, tool, logged.notBefore() + skewMillis);
    }
    attempts.inherit(requireNonNullElse(logged.tries(), 0));
  }

  /** An attempt that no worker keeps for this leader, and so none to forget. */
  private ReadAttempt standIn(CallId id) {
    long now = context.now();
    var attempt = new ReadAttempt(id, NO_WORKER, this, ReadAttempt.Kind.ADOPTED, false, now, null);
    attempt.repliedAt = now;
    return attempt;
  }

  Progress.@Nullable Retry retryToLog(int item) {
    if (result != null) {
      return null;
    }
    return retries.toLog(item, version.tool(), attempts.tries());
  }

  /**
   * In its turn, makes sure that an attempt is open, queued or due. Before that, starts one if the
   * gate has room for an extra call.
   */
  void require() {
    judgeSuspect();
    retries.judgeCharges(context.now());
    // It keeps no permit that it cannot use now, since nothing else might ever free that.
    if (retired
        || holdsAFailure()
        || result != null
        || attempts.awaited() > 0
        || (awaitsTurn && !inTurn)) {
      leaveQueue();
      return;
    }
    long now = context.now();
    ReadPauses.Hold hold = hold(true);
    retries.waitUntil(hold.awaitedUntil());
    if (!reads.maySend(version)) {
      retries.stopAwaitingPool(now);
      leaveQueue();
      return;
    }
    if ((inTurn && failsUnsent(hold)) || unsendable != null) {
      return;
    }
    if (retries.needsLeave(now)) {
      retries.askToRetry(context.node.gate(), target(), now);
    }
    if (now < retries.retryAt()) {
      leaveQueue();
      reads.wakeAt(retries.retryAt());
      if (now < hold.until()) {
        reads.watchPaused(version);
      }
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

  /**
   * Fails it if it must not be sent, or not before its time is over. Returns whether it did, or
   * may.
   */
  private boolean failsUnsent(ReadPauses.Hold hold) {
    if (unsendable != null) {
      failUnsent(unsendable);
    } else if (hold.failure() != null && unasked != null) {
      leaveQueue();
      suspect(unasked.attempt(), unasked.outcome(), gaveUp(hold.failure()), false);
      reads.wakeAt(context.now() + 1);
      return true;
    } else if (hold.failure() != null) {
      attempts.countAtLeast(1); // The refused attempt may have been under another name.
      failUnsent(gaveUp(hold.failure()));
    }
    return result != null;
  }

  private void failUnsent(String error) {
    end(ReadResult.unsent(error, context.now()));
    reads.wake();
  }

  /** The only place that reads the pauses. Every order passes it just before it leaves. */
  private ReadPauses.Hold hold(boolean confirmed) {
    long now = context.now();
    return confirmed && inTurn
        ? reads.pauses.ofNeeded(version, tool, retries.endsAt(now), isPressed(), spareMillis(), now)
        : reads.pauses.ofOptional(version, tool);
  }

  /** The time that it gets for being crowded out. The steps after it must still meet a deadline. */
  long spareMillis() {
    long turnAt = reads.turnAt();
    return isOptional()
        ? Math.clamp(reads.patientUntil(turnAt) - turnAt, 0, ReadRetries.CROWDED_MILLIS)
        : ReadRetries.CROWDED_MILLIS;
  }

  /** Whether its workflow goes on if it fails. */
  private boolean isOptional() {
    return step.continuesOnError() || step.continuesPerItem();
  }

  boolean isPaused(boolean confirmed) {
    return hold(confirmed).until() > context.now();
  }

  private WorkerGroup workers() {
    return context.node.workers().groupFor(version.workflow().namespace(), tool);
  }

  /** A pool with no worker is like a tool that is down, unless the cluster may be to blame. */
  private void awaitWorker(long now) {
    if (!inTurn || workers().isCutOff()) {
      retries.stopAwaitingPool(now);
      retries.waitUntil(now + Backoff.POOL_RECHECK_MILLIS);
    } else if (!retries.awaitPool(now)) {
      failUnsent(Backoff.noWorkerFor(tool));
      return;
    }
    reads.wakeAt(retries.retryAt());
  }

  private void queueOrSend() {
    long now = context.now();
    if (tool.pool() != null && !workers().hasTaker()) {
      leaveQueue();
      awaitWorker(now);
      return;
    }
    retries.stopAwaitingPool(now);
    if (!inTurn) {
      speculation.startEarly();
      return;
    }
    if (ticket == null) {
      if (!room.admits(true)) {
        return;
      }
      ticket = reads.queue().join(target(), reads.startedAt(), () -> guarded(this::require));
      retries.joinedQueue(now);
    }
    ReadAttempt overdue = retries.abandoned();
    if (ticket.isGranted()) {
      retries.leftQueue(now);
      CallGate.Permit permit = ticket.use();
      ticket = null;
      if (send(ReadAttempt.Kind.CONFIRMED, false, permit) == null) {
        retries.waitUntil(now + Backoff.RECHECK_MILLIS);
        reads.wakeAt(retries.retryAt());
      }
    } else if (overdue != null
        && attempts.isFresh(overdue)
        && retries.hasRunOutBehind(overdue, ticket.lacksOnlyAPlace(), now)) {
      end(ReadResult.of(overdue, null, gaveUp(limits.timeoutReason())));
      reads.wake();
    }
    account();
  }

  void leaveQueue() {
    if (ticket != null) {
      ticket.giveUp();
      ticket = null;
      retries.leftQueue(context.now());
    }
  }

  /** Starts a guessed or hedged attempt now, if the gate has room. */
  void speculate(CallGate.Bid bid, boolean guessed, @Nullable HedgeWatcher watcher) {
    speculation.start(bid, guessed, watcher);
  }

  /** A guess or a hedge that has failed is not redone. */
  boolean maySpeculate() {
    return result == null
        && ticket == null
        && !holdsAFailure()
        && !isBarred()
        && !retries.hasFailed()
        && !awaitsTurn
        && !isPaused(false)
        && unsendable == null
        && reads.maySend(version);
  }

  /** Whether an extra call would be a copy of a read that has failed, and may be sent again. */
  boolean isBarred() {
    return reads.copies().isBarred(tool, version);
  }

  boolean hasRoomToSpeculate() {
    return room.admits(false);
  }

  /** Uses another workflow's call if there is one, which costs its tool nothing. */
  void watch() {
    if (sharer != null && result == null && reads.maySend(version)) {
      sharer.watch();
    }
  }

  /** Returns null if there is no worker, or it is a GET that must await its turn. */
  @Nullable ReadAttempt send(ReadAttempt.Kind kind, boolean guessed, CallGate.Permit permit) {
    WorkerId worker = tried ? workers().pickForRetry() : workers().pick();
    if (worker == null
        || (needsBuster(guessed) && !(reads.isProved(tool) && knowsBusters(worker)))) {
      permit.end(new Outcome.NotSent(), 0, context.now());
      return null;
    }
    if (needsBuster(guessed)) {
      reads.relyOnEvidence(tool);
    }
    tried = true;
    CallId id = new Seals(context).nextRead(worker, version, limits.tool().source());
    var attempt = new ReadAttempt(id, worker, this, kind, guessed, context.now(), permit);
    add(attempt);
    reads.wakeAt(permit.lostAt());
    if (sharer != null) {
      sharer.onSending(attempt, requireNonNullElse(attempts.firstAwaited(), attempt));
    }
    reads.dispatch(attempt, step, limits.tool());
    return attempt;
  }

  /** Whether an attempt that left now could otherwise fill a cache for a later read. */
  boolean needsBuster(boolean guessed) {
    return tool.needsCacheBuster() && (guessed || !inTurn);
  }

  /** A pool's worker learned of them with staging. */
  private boolean knowsBusters(WorkerId worker) {
    return hasBusters && (tool.pool() == null || workers().stagesCalls(worker));
  }

  /** Returns whether a worker could take it. */
  boolean sendProbe(CacheProbe probe, CallGate.Permit permit) {
    WorkerId worker = workers().pick();
    if (worker == null || !knowsBusters(worker)) {
      permit.end(new Outcome.NotSent(), 0, context.now());
      return false;
    }
    CallId id = new Seals(context).nextRead(worker, probe.version(), limits.tool().source());
    var attempt =
        new ReadAttempt(id, worker, this, ReadAttempt.Kind.PROBE, true, context.now(), permit);
    attempt.probe = probe;
    reads.dispatch(attempt, step, limits.tool());
    return true;
  }

  /** It grows each time that it was too short, so that a slow worker still gets the call out. */
  long sendWithinMillis() {
    return SEND_WITHIN_MILLIS << Math.min(unsent, MOST_DOUBLINGS);
  }

  /** Counts an attempt as this call's. */
  void add(ReadAttempt attempt) {
    attempts.add(attempt);
    leaveQueue();
  }

  /** Why this attempt is at its tool just now. */
  Reason reasonFor(ReadAttempt attempt) {
    if (attempt.kind != ReadAttempt.Kind.CONFIRMED) {
      return Reason.EXTRA;
    }
    return displaced ? Reason.RESEND : Reason.IN_TURN;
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
      retries.abandon(attempt);
    }
  }

  void onEnded(ReadAttempt attempt, Outcome outcome) {
    retries.onEnded(attempt, context.now());
    if (retired || result != null || attempt.overdue) {
      return;
    }
    Pause pause = Pause.in(outcome);
    if (attempts.isFresh(attempt)) {
      judge(attempt, unlessTooSlow(attempt, outcome), pause);
    }
    if (result == null) {
      if (sharer != null) {
        sharer.onFailed(attempt);
      }
      attempts.remove(attempt);
      if (inTurn && open() == 0) {
        failedMillis += Math.min(attempt.tookMillis, context.now() - reads.turnAt());
      }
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

  /** A report that the attempt was overdue may have been lost, or gone to an earlier leader. */
  private Outcome unlessTooSlow(ReadAttempt attempt, Outcome outcome) {
    boolean late = limits.stopsWaitingFirst() && attempt.tookMillis > limits.timeoutMillis();
    return late && !(outcome instanceof Outcome.NotSent)
        ? new Outcome.Unknown(limits.timeoutReason(), 0)
        : outcome;
  }

  private void judge(ReadAttempt attempt, Outcome outcome, @Nullable Pause pause) {
    long now = context.now();
    switch (outcome) {
      case Outcome.Succeeded(Json real, _, var cache) -> {
        attempt.cacheable = cache;
        if (room.keeps(real, inTurn, !step.isForEach())) {
          end(ReadResult.of(attempt, real, null));
        }
        if (attempt.kind == ReadAttempt.Kind.CONFIRMED && reads.gainsByAProbe(step, tool)) {
          CacheProbe.consider(attempt, real, reads, context);
        }
      }
      case Outcome.Rejected _ when reads.isPrepared(attempt.sentAt) -> {}
      case Outcome.Rejected rejection -> onRejected(attempt, rejection);
      case Outcome.NotApplied _ when outcome.awaitsItsTurn() -> awaitsTurn = true;
      case Outcome.NotApplied(String reason, _, _) -> onFailed(attempt, outcome, reason, pause);
      case Outcome.Unknown(String reason, _) -> onFailed(attempt, outcome, reason, pause);
      case Outcome.NotSent() -> {
        unsent++;
        retries.waitUntil(now + 1);
      }
    }
  }

  /** The steps after an optional one must still meet a deadline. */
  private boolean hasTimeToAskAgain() {
    return !isOptional() || !isInTurn() || context.now() <= reads.patientUntil(reads.turnAt());
  }

  private void onRejected(ReadAttempt attempt, Outcome.Rejected rejection) {
    boolean alone = attempts.awaited() == 0;
    if (inTurn && alone && attempt.doubled && rejection.conflict() && hasTimeToAskAgain()) {
      retries.noteFailure(rejection.reason()); // Each of a hedged pair may have met the other.
      displaced = true;
      closeSuspects();
    } else if (!inTurn || (attempt.leftEarly() && hasTimeToAskAgain())) {
      awaitsTurn = true; // It may have met another workflow's call, which is over by its turn.
      displaced |= inTurn;
    } else if (retries.hasAbandonedASerialOne()) {
      onFailed(attempt, rejection, rejection.reason(), null); // The serial run would meet that.
    } else if (alone || attempt.kind == ReadAttempt.Kind.CONFIRMED) {
      suspect(attempt, rejection, rejection.reason(), false);
    } else {
      retries.noteFailure(rejection.reason()); // The attempt beside it decides.
    }
  }

  /**
   * Ends it with this error, unless a copy of its request can have caused that, or has taken its
   * time.
   */
  private void suspect(ReadAttempt failed, Outcome outcome, String error, boolean isOwn) {
    if (suspects == null) {
      suspects = new SuspectFailures(reads, retries, reads.inquiry(), patientUntil(context.now()));
    }
    unasked = unasked != null && unasked.attempt().equals(failed) ? null : unasked;
    suspects.hold(failed, outcome, error, limits, isOwn, context.now());
    displaced = true;
    judgeSuspect();
  }

  /** The end of its waits for copies' sake, of which it may have had some already. */
  long patientUntil(long now) {
    return isOptional() && reads.hasDeadline()
        ? reads.patientUntil(now) - retries.givenBackMillis()
        : Alarms.NEVER;
  }

  /** When its barrier was committed is not kept, and its turn came no sooner. */
  long followsFrom() {
    return version.after() < 0 ? freshFrom() : reads.turnAt();
  }

  private void closeSuspects() {
    if (suspects != null) {
      suspects.close();
      suspects = null;
    }
  }

  private boolean holdsAFailure() {
    return suspects != null && suspects.isHolding();
  }

  private void judgeSuspect() {
    ReadResult stands = suspects == null ? null : suspects.judge(context.now());
    if (stands != null) {
      end(stands);
      reads.wake();
    }
  }

  /**
   * Only the serial run's attempts can be the last. An early read or a right guess stands in for
   * its first only if the step has no time for another.
   */
  private void onFailed(ReadAttempt failed, Outcome outcome, String reason, @Nullable Pause pause) {
    long now = context.now();
    boolean early =
        failed.kind == ReadAttempt.Kind.EARLY
            || (failed.kind == ReadAttempt.Kind.GUESS && !hasTimeToAskAgain());
    if (!inTurn) {
      retries.noteFailure(reason);
      awaitsTurn = true;
    } else if (!(early || failed.kind == ReadAttempt.Kind.CONFIRMED) || failed.lost || open() > 0) {
      retries.noteFailure(reason);
    } else if (early && hasTimeToAskAgain()) {
      retries.noteFailure(reason);
      retries.waitedInVain(Math.max(reads.turnAt(), now - failed.tookMillis), now);
    } else if (!retries.failedInTurn(
        failed, outcome, reason, pause, () -> hold(true).awaitedUntil(), spareMillis(), now)) {
      String error = gaveUp(pause == null ? reason : pause.reason());
      // A step's own overdue attempt excuses nothing.
      boolean isOwn = !retries.mayBeARefusal(failed, outcome) || retries.hasAbandonedASerialOne();
      suspect(failed, outcome, error, isOwn);
    }
  }

  private String gaveUp(String reason) {
    return reason + " (gave up after " + attempts.tries() + " attempts)";
  }

  void onLost(ReadAttempt attempt) {
    displaced |= inTurn && attempt.isAtTool();
    attempt.lost = true;
    if (!retired) {
      account();
      reads.wake();
    }
  }

  /** The time of a poll or to a deadline runs on, so any wait could change the result. */
  private boolean isPressed() {
    return step.poll() != null || reads.hasDeadline();
  }

  /** A {@code Retry-After} holds whichever attempt got it, even one that no longer counts. */
  void notePause(ReadAttempt attempt, Outcome outcome) {
    Pause pause = Pause.in(outcome);
    if (pause != null && reads.isToCome(version)) {
      Origin origin = originOf(attempt, pause);
      notePause(attempt, pause, origin);
      if (attempt.kind == ReadAttempt.Kind.EARLY && tool.needsCacheBuster()) {
        reads.pauses.excuse(version, tool); // A firewall may have refused only its buster.
      } else if (origin != Origin.EXTRA && !reads.isAtTool(attempt.id)) {
        unasked = new Refusal(attempt, outcome);
      }
      if (attempt.wasCrowdedOut() && isTooLongOnlyForItsDeadline(pause)) {
        requireNonNull(attempt.permit).blameGuesses(context.now());
      }
      reads.wake();
    }
  }

  void notePause(ReadAttempt refused, Pause pause, Origin origin) {
    long repliedFrom = refused.sentAt + refused.tookMillis;
    reads.pauses.note(version, tool, pause, origin, repliedFrom, refused.pausedAt);
  }

  private boolean isTooLongOnlyForItsDeadline(Pause pause) {
    if (!inTurn || retired) {
      return false;
    }
    long excess = pause.endsAt(context.now()) - retries.endsAt(context.now());
    return excess > spareMillis() && excess <= ReadRetries.CROWDED_MILLIS;
  }

  private Origin originOf(ReadAttempt refused, Pause pause) {
    // The tool's word on an early read holds in its turn too, if a deadline can spare the wait.
    boolean dear = pause.endsAt(context.now()) > reads.patientUntil(context.now());
    if (refused.guessed
        || (refused.kind == ReadAttempt.Kind.EARLY && dear)
        || (refused.kind == ReadAttempt.Kind.HEDGE && isPressed())) {
      return Origin.EXTRA;
    }
    return Origin.UNSURE; // Until its failure stands, a copy may have caused it.
  }

  private void end(ReadResult real) {
    result = real;
    stopSeeking();
  }

  private void stopSeeking() {
    leaveQueue();
    closeSuspects();
    retries.close();
    if (sharer != null) {
      sharer.close();
    }
  }

  /** Takes the reply to another workflow's call, which has met this one's {@link Requirement}. */
  void borrow(ReadResult shared) {
    if (room.keeps(requireNonNull(shared.output()), inTurn, !step.isForEach())) {
      end(shared);
    } else {
      sharer = null; // Or it would be handed the same reply again at once.
    }
    account();
    reads.wake();
  }

  /** Takes the reply that a preparation in another shard got for the same request. */
  public void receive(Handover.Read read, long sentAt) {
    if (room.keeps(read.output(), false, false)) {
      attempts.countAtLeast(attempts.tries() + (read.shared() ? 0 : 1));
      end(ReadResult.handedOver(read, sentAt, context.now()));
    }
    account();
  }

  /** Until when it may wait for another workflow's call that it joins at this time. */
  long joinsUntil(long joinedAt) {
    long from = inTurn ? Math.max(joinedAt, reads.turnAt()) : joinedAt;
    long ownTime = Math.min(joinedAt + limits.timeoutMillis(), retries.endsAt(from));
    return Math.min(ownTime, reads.patientUntil(joinedAt));
  }

  /** The call that it joined at this time will bring it no reply. */
  void onLetDown(long joinedAt) {
    if (inTurn) {
      retries.waitedInVain(Math.max(joinedAt, reads.turnAt()), context.now());
    }
  }

  /** Its step is confirmed, on this call or on others. Returns the attempts to forget. */
  List<ReadAttempt> retire(boolean used) {
    retired = true;
    // The collector takes an old object for live, and would copy whatever it still points to.
    result = result == null ? null : result.withoutOutput();
    stopSeeking();
    account();
    // If a hedge won, the guess beside it was still needed: only one of the two is waste.
    for (ReadAttempt attempt : attempts.all()) {
      attempt.settle(used && attempts.isFresh(attempt), context.now());
    }
    return attempts.all();
  }

  void guarded(Runnable work) {
    reads.guarded(work);
  }

  /** Tells its room what it holds now. */
  void account() {
    room.hold(retired ? 0 : attempts.awaited(), retired ? null : output());
  }

  Tool tool() {
    return tool;
  }

  StepRoom room() {
    return room.step();
  }

  CallGate.Target target() {
    return reads.target(tool, version, limits.tool().timeoutMillis());
  }

  @Nullable Sharer sharer() {
    return sharer;
  }

  long freshFrom() {
    return attempts.freshFrom();
  }

  /** The term of the leader under which it got its result, or 0. */
  long answeredInTerm() {
    if (result == null) {
      return 0;
    }
    return result.attempt() == null ? context.seat.term() : result.attempt().id.term();
  }

  boolean hasAttemptBefore(long term) {
    return attempts.all().stream().anyMatch(attempt -> attempt.id.term() < term);
  }

  boolean isWinner(ReadAttempt attempt) {
    return result != null && attempt.equals(result.attempt());
  }

  /** Whether its output is the reply to another workflow's call. */
  public boolean isShared() {
    return result != null && result.shared();
  }

  @Override
  public boolean isFree() {
    return sharer != null && attempts.tries() == 0;
  }

  @Override
  public int waiting() {
    return sharer != null && sharer.isJoined() ? sharer.crowd() : 1;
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
    return attempts.awaited() + (sharer != null && sharer.isJoined() ? 1 : 0);
  }

  int ownOpen() {
    return attempts.awaited();
  }

  @Override
  public long sentAt() {
    if (result != null) {
      return result.sentAt();
    }
    if (sharer != null && sharer.isJoined()) {
      return sharer.sentAt();
    }
    ReadAttempt first = attempts.firstAwaited();
    return first == null ? context.now() : first.sentAt;
  }

  @Override
  public long lostAt() {
    return attempts.lostAt();
  }

  /** When this workflow began to wait for the attempt that gave the result. */
  public long awaitedAt() {
    return result == null ? sentAt() : result.awaitedAt();
  }

  public long repliedAt() {
    return result == null ? 0 : result.repliedAt();
  }

  @Override
  public long tookMillis() {
    return result == null ? 0 : result.tookMillis();
  }

  public long crowdedMillis() {
    return retries.crowdedMillis(sentAt());
  }

  /** The tool time, in its turn, of the attempts that left it to be made again. */
  public long failedMillis() {
    return failedMillis;
  }

  @Override
  public @Nullable Boolean cacheable() {
    return (result == null || result.attempt() == null || result.output() == null)
        ? null
        : result.attempt().cacheable;
  }

  @Override
  public int tries() {
    return attempts.tries();
  }

  public Reply.@Nullable Retrying retrying() {
    return result == null ? retries.retrying(step.id()) : null;
  }

  public boolean wasGuessed() {
    return result != null && result.guessed() && !reads.isPrepared(result.awaitedAt());
  }

  @Override
  public @Nullable Json output() {
    return result == null ? null : result.output();
  }

  @Override
  public @Nullable JsonNode view() {
    Json output = output();
    if (view == null && output != null) {
      view = step.view(output);
    }
    return view;
  }

  public @Nullable String error() {
    return result == null ? null : result.error();
  }

  @Override
  public boolean hasFailed() {
    return error() != null;
  }
}
