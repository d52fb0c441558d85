package dev.forkline.core.shard.reads;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.guard.servers.ServerGate;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Pause;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Progress;
import dev.forkline.runbook.tool.CallLimits;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** When one read may next be sent, and whether a failure is its last. */
final class ReadRetries {
  /** A tool that is down for its own reasons must not hide behind other workflows' guesses. */
  static final long CROWDED_MILLIS = 60_000;

  /** How often a read that has timed out looks whether it may go again. */
  private static final long LOOK_AGAIN_MILLIS = 2000;

  /** What a node knows of the others' extra calls can be this old. */
  private static final long NEWS_MILLIS = 1000;

  private final WorkflowReads reads;
  private final CallLimits limits;
  private final ReadBudget budget;

  /** Whether an extra call has been open under its limit since that time. */
  private final LongPredicate hadExtraCallsSince;

  /** Whether its step can afford a wait that is not charged. */
  private final BooleanSupplier hasTime;

  /** The waits in its turn that no serial run would have had. */
  private long excusedMillis;

  private long turnAt = Alarms.NEVER;
  private long retryAt;
  private long queuedAt = Alarms.NEVER;
  private long poolEmptyAt = Alarms.NEVER;
  private long crowdedSince = Alarms.NEVER;
  private long sparedByEarlierLeaders;

  /** How much of the time for being crowded out it has used, with the pause that it is in. */
  private long sparedMillis;

  private int failures;

  /** Those of them that no longer lengthen its backoff, since copies may have caused them. */
  private int forgiven;

  /** Null until a refusal has been charged. */
  private @Nullable SuspectCharges charges;

  private @Nullable String setback;

  /** The latest attempt that failed by the step's own time-out, while the tool still has it. */
  private @Nullable ReadAttempt abandoned;

  /** Whether the next attempt follows a time-out, and so waits until the gate takes it. */
  private boolean timedOut;

  private int timeouts;

  /** Whether its queued attempt was last seen to lack only a place. */
  private boolean hasToken;

  /** Until then, the gate takes that attempt only if the tool is answering. */
  private long restedAt;

  ReadRetries(
      WorkflowReads reads,
      CallLimits limits,
      LongPredicate hadExtraCallsSince,
      BooleanSupplier hasTime) {
    this.hadExtraCallsSince = hadExtraCallsSince;
    this.hasTime = hasTime;
    this.reads = reads;
    this.limits = limits;
    budget = new ReadBudget(limits.retryForMillis());
  }

  /** The step's turn has come. No backoff from before holds it. */
  void takeTurn(long pollEndsAt, long now) {
    budget.takeTurn(pollEndsAt, now);
    turnAt = now;
    retryAt = 0;
    timedOut = false;
    timeouts = 0;
  }

  /** When its time would be over, if all of it from {@code from} on were the tool's. */
  long endsAt(long from) {
    return budget.endsAt(from);
  }

  long retryAt() {
    return retryAt;
  }

  /** Puts the next attempt off for the tool's sake, which is charged. */
  void pauseUntil(long time, long now) {
    budget.chargeWait(now, time);
    waitUntil(time);
  }

  /** Puts the next attempt off at no charge. */
  void waitUntil(long time) {
    retryAt = Math.max(time, retryAt);
  }

  /** An attempt has failed. By itself, that is not charged. */
  void noteFailure(String reason) {
    failures++;
    setback = reason;
  }

  /** A failure that was held since then is excused. Backs off, to {@code latest} at most. */
  void metACopy(CallId failed, long heldSince, long latest, long now) {
    failures++;
    if (latest > now) {
      waitUntil(Backoff.retryAt(failed, failures, 0, now, latest));
    }
    excuse(heldSince, Math.max(now, retryAt));
  }

  /** Settles what it can of the charges that a copy may have caused. */
  void judgeCharges(long now) {
    if (charges != null) {
      charges.advance(false, now);
    }
  }

  /** Its time is over. Returns whether it may yet get some back, and is then woken. */
  boolean awaitsCharges(long now) {
    if (charges != null) {
      charges.advance(true, now);
    }
    return charges != null && charges.millis() > 0;
  }

  long givenBackMillis() {
    return charges == null ? 0 : charges.givenMillis();
  }

  /** A copy may have cost it so much. If that {@code isOver}, its backoff begins anew. */
  void giveBack(long millis, boolean isOver, long now) {
    budget.giveBack(millis);
    excusedMillis += millis;
    if (isOver) {
      forgiven = failures;
      retryAt = Math.min(retryAt, budget.shortenPause(millis, now));
    }
  }

  /** It has its result, or is no longer wanted. */
  void close() {
    if (charges != null) {
      excusedMillis += charges.likelyMillis();
      charges.close();
      charges = null;
    }
  }

  /** Backs off after a failure that was held since then, if it now has the time for a retry. */
  boolean resumes(ReadAttempt failed, @Nullable Pause pause, long heldSince, long now) {
    long dueAt = backOff(failed, 1, pause, now);
    if (dueAt != Alarms.NEVER) {
      excuse(heldSince, now);
      pauseUntil(dueAt, now);
    }
    return dueAt != Alarms.NEVER;
  }

  /** A shared or early call has taken the step's turn since then, and brought nothing. */
  void waitedInVain(long since, long now) {
    budget.chargeCall(since, now);
    excuse(since, now);
  }

  private void excuse(long since, long now) {
    excusedMillis += Math.max(0, now - Math.max(since, turnAt));
  }

  /**
   * An attempt of the serial run's has failed. Returns whether another follows.
   *
   * @param heldUntil when the pauses end that the tool has asked of any attempt
   * @param spareMillis for how long failures that guesses may have caused are not charged
   */
  boolean failedInTurn(
      ReadAttempt failed,
      Outcome outcome,
      String reason,
      @Nullable Pause pause,
      LongSupplier heldUntil,
      long spareMillis,
      long now) {
    noteFailure(reason);
    int weight = Backoff.weigh(failures - forgiven, outcome);
    if (spares(failed, weight, pause, spareMillis, now)) {
      return true;
    }
    long leftMillis = budget.retryMillis();
    budget.start();
    budget.chargeCall(
        Math.max(now - failed.tookMillis, Math.max(failed.sentAt, reads.turnAt())), now);
    long dueAt = backOff(failed, weight, pause, now);
    if (dueAt != Alarms.NEVER) {
      pauseUntil(Math.max(dueAt, heldUntil.getAsLong()), now);
    }
    if (mayBeARefusal(failed, outcome)) {
      if (charges == null) {
        charges = new SuspectCharges(reads, this, limits, failed.call.patientUntil(now) - now);
      }
      charges.add(failed, outcome, leftMillis - budget.retryMillis(), now);
    }
    return dueAt != Alarms.NEVER;
  }

  /** A tool refuses a copy only once it has seen the request, and silence is no refusal. */
  boolean mayBeARefusal(ReadAttempt failed, Outcome outcome) {
    return failed.tookMillis < limits.timeoutMillis() && !outcome.gotNoConnection();
  }

  /** Backs off at no charge, if the attempt was crowded out and there is time left for that. */
  boolean spares(
      ReadAttempt failed, int weight, @Nullable Pause pause, long spareMillis, long now) {
    if (!failed.wasCrowdedOut()) {
      return false;
    }
    crowdedSince = Math.min(crowdedSince, now);
    sparedMillis = sparedBy(now);
    if (sparedMillis >= spareMillis) {
      return false;
    }
    waitUntil(Backoff.retryAt(failed.id, weight, 0, now, Alarms.NEVER));
    sparedMillis = sparedBy(Math.max(retryAt, pause == null ? 0 : pause.endsAt(failed.pausedAt)));
    return true;
  }

  private long sparedBy(long time) {
    return Math.min(CROWDED_MILLIS, sparedByEarlierLeaders + time - Math.min(time, crowdedSince));
  }

  private long backOff(ReadAttempt failed, int weight, @Nullable Pause pause, long now) {
    timedOut = failed.tookMillis >= limits.timeoutMillis();
    if (timedOut) {
      restedAt = now + Backoff.restMillis(failed.id, ++timeouts, limits.timeoutMillis());
    }
    // Another attempt's pause is judged by itself, once the next attempt is due.
    long pauseMillis = pause == null ? 0 : pause.endsAt(failed.pausedAt) - now;
    return Backoff.retryAt(failed.id, weight, pauseMillis, now, lastAttemptAt(now));
  }

  private long lastAttemptAt(long now) {
    return budget.hasStarted() ? budget.endsAt(now) : Alarms.NEVER;
  }

  /** Whether an attempt after a time-out is due, and must now {@link #askToRetry}. */
  boolean needsLeave(long now) {
    return timedOut && now >= retryAt;
  }

  /** The last attempt needs no leave, so a step fails no later and on no less evidence. */
  void askToRetry(CallGate gate, CallGate.Target target, long now) {
    long lastAt = lastAttemptAt(now);
    if (now >= lastAt || gate.takesRetry(target, now >= restedAt, now)) {
      timedOut = false;
    } else {
      pauseUntil(Math.min(lastAt, now + LOOK_AGAIN_MILLIS), now);
    }
  }

  /** Its pool has no worker. Returns whether it has time to look again. */
  boolean awaitPool(long now) {
    budget.start();
    poolEmptyAt = Math.min(poolEmptyAt, now);
    boolean awaits =
        now >= budget.endsAt(poolEmptyAt) && hasTime.getAsBoolean() && awaitsCharges(now);
    long endsAt = awaits ? Alarms.NEVER : budget.endsAt(poolEmptyAt);
    waitUntil(Math.min(endsAt, now + Backoff.POOL_RECHECK_MILLIS));
    return now < endsAt;
  }

  void stopAwaitingPool(long now) {
    budget.chargeWait(poolEmptyAt, Math.min(now, retryAt));
    poolEmptyAt = Alarms.NEVER;
  }

  void joinedQueue(long now) {
    queuedAt = now;
    hasToken = false;
  }

  /** The serial run would have had an extra call's place, so the wait counts only from now. */
  private void excuseExtraCalls(long now) {
    if (isBehindAnExtraCall()) {
      excuse(queuedAt, now);
      queuedAt = now;
    }
  }

  void leftQueue(long now) {
    if (queuedAt < now && !isBehindItself() && mayHaveQueuedForExtraCalls()) {
      excuse(queuedAt, now);
    } else if (!limits.excusesQueueing() || isBehindItself()) {
      budget.chargeWait(queuedAt, now);
    }
    queuedAt = Alarms.NEVER;
  }

  @Nullable ReadAttempt abandoned() {
    return abandoned;
  }

  boolean hasAbandonedOneAtTool() {
    return abandoned != null && reads.isAtTool(abandoned.id);
  }

  /** Whether the serial run would have such an attempt there too. */
  boolean hasAbandonedASerialOne() {
    return abandoned != null && !abandoned.leftEarly() && hasAbandonedOneAtTool();
  }

  void abandon(ReadAttempt overdue) {
    abandoned = overdue;
  }

  /** The tool has let go of an attempt. */
  void onEnded(ReadAttempt attempt, long now) {
    if (attempt.equals(abandoned)) {
      excuseExtraCalls(now);
      if (!mayAwaitAToken()) {
        budget.chargeWait(queuedAt, now);
      }
      abandoned = null;
    }
  }

  private boolean isBehindItself() {
    return queuedAt != Alarms.NEVER
        && hasAbandonedOneAtTool()
        && !mayAwaitAToken()
        && !isBehindAnExtraCall();
  }

  /**
   * An open attempt holds no token, so under a rate it is to blame only if it has the sole place,
   * or the retry has its token.
   */
  private boolean mayAwaitAToken() {
    return limits.tool().maxRate() > 0 && limits.tool().maxConcurrency() != 1 && !hasToken;
  }

  private boolean isBehindAnExtraCall() {
    return queuedAt != Alarms.NEVER
        && hasTime.getAsBoolean()
        && hadExtraCallsSince.test(queuedAt - NEWS_MILLIS);
  }

  /** Those that have ended may have spent tokens, or left a queue behind. */
  private boolean mayHaveQueuedForExtraCalls() {
    return hadExtraCallsSince.test(queuedAt - ServerGate.AFTERMATH_MILLIS);
  }

  /**
   * Whether its time has run out in the queue, behind the attempt that it replaces. To wait on
   * would undo the step's time-out. If not, it is woken when that may be so.
   */
  boolean hasRunOutBehind(ReadAttempt overdue, boolean lacksOnlyAPlace, long now) {
    excuseExtraCalls(now);
    hasToken = lacksOnlyAPlace;
    if (!budget.hasStarted()) {
      // That attempt was not the serial run's, whose own would have taken as long.
      budget.startWithAtLeast(limits.timeoutMillis());
      budget.chargeCall(overdue.repliedAt - limits.timeoutMillis(), overdue.repliedAt);
    }
    boolean awaits =
        now >= budget.endsAt(queuedAt)
            && isBehindItself()
            && hasTime.getAsBoolean()
            && awaitsCharges(now);
    long endsAt = budget.endsAt(queuedAt);
    if (now >= endsAt && isBehindItself() && !awaits) {
      return true;
    }
    if (mayAwaitAToken() || isBehindAnExtraCall()) {
      reads.wakeAt(now + LOOK_AGAIN_MILLIS);
    }
    // Its worker may yet tell a new leader that it has the attempt.
    reads.wakeAt(now < endsAt ? endsAt : now + LOOK_AGAIN_MILLIS);
    return false;
  }

  boolean hasFailed() {
    return failures > 0;
  }

  /** For how long guesses and others' calls had held it up by this time, which no poll pays for. */
  long crowdedMillis(long time) {
    return excusedMillis + sparedBy(time) - sparedByEarlierLeaders;
  }

  Reply.@Nullable Retrying retrying(String step) {
    return setback == null ? null : new Reply.Retrying(step, failures, setback);
  }

  /**
   * Goes on from what an earlier leader logged. {@code overdue} stands for its abandoned attempt.
   */
  void inherit(Progress.Retry logged, @Nullable ReadAttempt overdue, long skewMillis, long now) {
    budget.inherit(logged, skewMillis, now);
    sparedByEarlierLeaders = requireNonNullElse(logged.sparedMillis(), 0L);
    sparedMillis = sparedByEarlierLeaders;
    failures++;
    if (overdue != null && abandoned == null) {
      abandoned = overdue;
      setback = limits.timeoutReason();
    }
  }

  /** What a new leader must know, or null if there is nothing. */
  Progress.@Nullable Retry toLog(int item, String tool, int tries) {
    Long spared = sparedMillis > 0 ? sparedMillis : null;
    if (!budget.hasStarted() && spared == null) {
      return null;
    }
    // A wait behind its own attempt, or for its pool, is the tool's time with or without a leader.
    long waitsSince = isBehindItself() ? queuedAt : poolEmptyAt;
    boolean runsOn = waitsSince != Alarms.NEVER;
    // A new leader could not tell what caused those refusals.
    long suspectMillis = charges == null ? 0 : charges.millis();
    // It gives back the rest of a pause by itself.
    long pauseMillis =
        charges == null || runsOn
            ? 0
            : Math.clamp(budget.chargedTo() - charges.addedAt(), 0, suspectMillis);
    return new Progress.Retry(
        item,
        tool,
        budget.endToLog(runsOn ? waitsSince : 0) + suspectMillis - pauseMillis,
        0,
        runsOn ? 0 : budget.chargedTo() - pauseMillis,
        abandoned == null || !budget.hasStarted() ? null : abandoned.id,
        tries,
        spared);
  }
}
