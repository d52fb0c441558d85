package dev.forkline.core.shard.writes;

import static dev.forkline.core.Invariants.invariant;
import static dev.forkline.core.state.WriteAttempts.Decision.END_DOUBT;
import static dev.forkline.core.state.WriteAttempts.Decision.FAIL;
import static dev.forkline.core.state.WriteAttempts.Decision.RESEND;
import static dev.forkline.core.state.WriteAttempts.Decision.WITHDRAW;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Pause;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Migrations;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteAttempt;
import dev.forkline.core.state.WriteAttempt.Caveat;
import dev.forkline.core.state.WriteAttempt.Result;
import dev.forkline.core.state.WriteAttempt.Witness;
import dev.forkline.core.state.WriteAttempts;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rules of one write: when it may be sent again, and when nobody can know. Each move notes what
 * has become of an attempt, and then asks {@link WriteAttempts#effect} where to go.
 *
 * <pre>
 * Due       -> Released   an attempt is logged
 *           -> Withdrawn  halted, and certainly not applied
 *           -> InDoubt    maybe applied, and halted, past the tool's deduplication window, or
 *                         bound to a worker that is gone
 * Released  -> Due        certainly not applied, or the tool deduplicates
 *           -> Failed     refused or out of time, and never doubted
 *           -> Withdrawn, InDoubt  as from Due
 * InDoubt   -> Due, Withdrawn  a person, or the last silent sender, says it was not applied
 *           -> InDoubt    a silent sender reports a refusal, which becomes the reason
 * any three -> Applied    any attempt succeeded, or a person says so
 * </pre>
 *
 * A write with a check reaches InDoubt only by way of Checking, which takes a sender's report as
 * InDoubt does. The check itself can only move it to Applied, or on to InDoubt.
 *
 * <p>After a restore, a write that the old cluster may have made goes to InDoubt in place of
 * Released. Only a person's resolve clears it, or a cancel if that frees no shared key. A write
 * that may repeat one from before an upgrade begins in InDoubt.
 */
final class WriteMachine {
  private static final String NOT_RESENT =
      "an earlier attempt may have been applied, and the latest was not sent";

  private static final String KEY_REUSED =
      "its tool may have applied an earlier attempt, which had the same key and another secret";

  /** Allows for a request's way to the tool. */
  private static final long WINDOW_SLACK_MILLIS = 5000;

  /** How long a worker may take to get and send an attempt. It doubles if that was too short. */
  private static final long SEND_WITHIN_MILLIS = 4000;

  private static final int MOST_DOUBLINGS = 4;

  private final Tool tool;
  private final boolean mayResend;
  private final boolean checks;
  private final long skewMillis;
  private final @Nullable Restore restore;
  private final Write.State before;

  // These are the components of Write.State, which says what each means.
  private Write.Stage stage;
  private WriteAttempts attempts;
  private int count;
  private boolean halted;
  private boolean detached;
  private long firstAt;
  private long retryUntil;
  private @Nullable Resolution resolved;
  private @Nullable String clearedFor;
  private @Nullable Long lastSentAt;
  private Write.@Nullable Intent original;
  private Write.@Nullable OriginalDigest digest;
  private @Nullable Boolean unloggedSender;

  /** {@code skewMillis} is how far this clock may be from the one that timed the first attempt. */
  WriteMachine(
      Tool tool,
      boolean mayResend,
      boolean hasCheck,
      Write.State state,
      long skewMillis,
      @Nullable Restore restore) {
    this.restore = restore;
    this.tool = tool;
    this.mayResend = mayResend;
    this.skewMillis = skewMillis;
    before = state;
    stage = state.stage();
    attempts = state.tries();
    count = state.attempts();
    halted = state.halted();
    detached = state.detached();
    firstAt = state.firstAt();
    retryUntil = state.retryUntil();
    resolved = state.resolved();
    clearedFor = state.clearedFor();
    lastSentAt = state.lastSentAt();
    original = state.original();
    digest = state.digest();
    unloggedSender = state.unloggedSender();
    checks = hasCheck && isCleared();
  }

  /** The state after the move, with the revision that it had before. */
  Write.State state(long now) {
    if (before.stage() instanceof Write.Stage.Released(var intent, long at)
        && !(stage instanceof Write.Stage.Released || stage instanceof Write.Stage.Applied)) {
      note(intent.call(), attempt -> attempt.awaitedFor(Math.max(0, now - at)));
    }
    return new Write.State(
        stage,
        count,
        attempts.equals(before.history()) ? before.senders() : attempts.senders(),
        Migrations.maybeApplied(attempts),
        attempts.haveCaveat(),
        halted,
        detached,
        firstAt,
        retryUntil,
        resolved,
        before.revision(),
        clearedFor,
        lastSentAt,
        original,
        Migrations.firstToLeave(attempts, count),
        digest,
        Migrations.answeredLate(attempts),
        attempts,
        unloggedSender);
  }

  private void note(CallId call, UnaryOperator<WriteAttempt> news) {
    attempts = attempts.change(attempt -> attempt.is(call), news);
  }

  /** Whether its step waits for this attempt. */
  private boolean isCurrent(CallId call) {
    return stage instanceof Write.Stage.Released(var intent, _) && intent.call().equals(call);
  }

  /** False while the log may lack attempts, from a restore until a person has answered. */
  private boolean isCleared() {
    return Objects.equals(clearedFor, restoreId());
  }

  private @Nullable String restoreId() {
    return restore == null ? null : restore.id();
  }

  /** A backup's senders are gone, with whatever they knew. After a lost majority they run on. */
  void onRestored() {
    lastSentAt = null; // The old cluster may have sent it again at any time.
    if (attempts.any(WriteAttempt::isOpen) && !stage.isSettled()) {
      if (restore == null || restore.inPlace() == null) {
        attempts =
            attempts.change(WriteAttempt::isOpen, it -> it.ended(Result.UNKNOWN, Witness.RESTORE));
      } else if (digest instanceof Write.OriginalDigest.Awaited) {
        digest = null; // Its go-ahead may be among what was lost.
      }
      if (!attempts.any(attempt -> attempt.result() == Result.UNKNOWN)) {
        attempts = attempts.andUnlogged();
      }
      stage = new Write.Stage.InDoubt(Write.RESTORED);
    } else if (stage instanceof Write.Stage.Checking(String reason)) {
      stage = new Write.Stage.InDoubt(reason);
    }
  }

  /**
   * No worker can be asked about an attempt that only lost replicas had logged. So a doubt that may
   * be about one has a sender for as long as {@code mayBeOpen}.
   */
  void allowForAnUnloggedAttempt(BooleanSupplier mayBeOpen) {
    boolean possible =
        stage instanceof Write.Stage.InDoubt doubt
            && (unloggedSender != null || !isCleared() || doubt.mayRepeat() != null);
    unloggedSender = (possible && mayBeOpen.getAsBoolean()) ? true : null;
  }

  /** For how long after its release an attempt can be open, whichever one it was. */
  static long longestLifeMillis(long timeoutMillis) {
    return patienceMillis(MOST_DOUBLINGS) + timeoutMillis + WorkerState.LATE_REPLY_MILLIS;
  }

  /** An attempt that may have been made elsewhere gets a number for the person's answer to name. */
  void askPerson(Write.Stage.InDoubt question) {
    if (attempts.noneHasLeft()) {
      firstAt = 0; // The tool can remember none of this cluster's attempts.
    }
    attempts = attempts.plus(WriteAttempt.withoutIntent(Result.NOT_SENT, Witness.LEADER));
    count++;
    stage = question;
  }

  /** The last moment at which another attempt may be sent without risking a second effect. */
  long lastSafeAt() {
    if (attempts.allow(RESEND)) {
      return Alarms.NEVER;
    }
    return mayResend ? firstAt + usableWindowMillis() - skewMillis : 0;
  }

  private long usableWindowMillis() {
    long window = tool.deduplicatesMillis();
    return window - Math.min(window / 4, tool.timeoutMillis() + WINDOW_SLACK_MILLIS);
  }

  /**
   * When the tool may forget an earlier attempt that it has applied, or null if it can have none.
   */
  @Nullable Long forgottenAt() {
    return attempts.allow(RESEND) ? null : firstAt + tool.deduplicatesMillis() - skewMillis;
  }

  private static long patienceMillis(int lateAttempts) {
    return SEND_WITHIN_MILLIS << Math.min(lateAttempts, MOST_DOUBLINGS);
  }

  /** The longest that any attempt so far can have been given to leave its worker. */
  long longestWithinMillis() {
    return longestWithinMillis(count);
  }

  static long longestWithinMillis(int attempts) {
    return patienceMillis(Math.max(0, attempts - 1));
  }

  /** How long the next attempt stays valid, after so many in a row that came too late. */
  long sendWithinMillis(int lateAttempts, long now) {
    long patience = patienceMillis(lateAttempts);
    if (!attempts.allow(RESEND)) {
      return Math.min(patience, lastSafeAt() - now);
    }
    if (tool.deduplicatesMillis() == 0) {
      return patience;
    }
    // If its worker falls silent, a resend may be applied first, so this one too must leave within
    // the window. A shorter window than this is over before a worker counts as silent.
    return Math.min(patience, Math.max(usableWindowMillis(), SEND_WITHIN_MILLIS));
  }

  /** Whether it is due, and no byte of it can have left. */
  boolean hasNeverLeft() {
    return isCleared() && stage instanceof Write.Stage.Due && attempts.noneHasLeft();
  }

  /** The retry time was the old definition's, and no attempt has used any of it. */
  void onRedefined() {
    retryUntil = 0;
  }

  /** Fails a write that must not be sent. */
  void refuse(String reason) {
    invariant(stage instanceof Write.Stage.Due, "only a due write is refused", reason);
    stage = new Write.Stage.Failed(reason);
  }

  /**
   * Of the time since it was due, only {@code limitedMillis} at its tool's own limits use up its
   * retry time.
   *
   * @param bytesMayVary whether workers must compare a resend with this attempt
   */
  void release(Write.Intent attempt, boolean bytesMayVary, long limitedMillis, long now) {
    invariant(stage instanceof Write.Stage.Due && !halted, "only a due write leaves", attempt);
    invariant(isCleared(), "after a restore, a person decides first", attempt);
    invariant(now < lastSafeAt(), "a write that may be applied is not sent again", attempt);
    if (attempts.allow(FAIL)) {
      firstAt = now;
    }
    if (retryUntil == 0) {
      retryUntil = now + tool.retryForMillis();
    } else if (stage instanceof Write.Stage.Due due) {
      retryUntil += Math.max(0, now - due.at() - limitedMillis);
    }
    if (attempts.allow(RESEND)) {
      original = tool.deduplicatesMillis() > 0 && bytesMayVary ? attempt : null;
      digest = original == null ? null : new Write.OriginalDigest.Awaited();
    }
    lastSentAt = now;
    count++;
    attempts = attempts.folded().plus(WriteAttempt.released(attempt, now));
    stage = new Write.Stage.Released(attempt, now);
  }

  /** The attempt whose bytes the next must be known to have, or null if any worker may send it. */
  Write.@Nullable Intent toEqual() {
    return attempts.allow(RESEND) ? null : original;
  }

  /** The original, while it is open and certainly has had no go-ahead. */
  Write.@Nullable Intent awaitingGoAhead() {
    return digest instanceof Write.OriginalDigest.Awaited
            && original != null
            && attempts.isOpen(original.call())
        ? original
        : null;
  }

  /** A resend tells it again, since the key of the earlier one may be on its way out. */
  void onDigest(String value) {
    digest = new Write.OriginalDigest.Known(value);
  }

  void onOutOfRetryTime() {
    if (stage instanceof Write.Stage.Due(_, String reason, _)) {
      giveUp(reason);
    }
  }

  void onNoWorker(String reason) {
    giveUp(refusal(reason, true));
  }

  void onBoundWorkerGone() {
    if (stage instanceof Write.Stage.Due(_, String reason, _)) {
      giveUp(
          reason
              + "; its request holds a secret, and no other worker can tell if its own is the same");
    }
  }

  /** Only the tool's own time uses up its retry time, and not an attempt's way there or back. */
  void excuseDelay(CallId call, long toolMillis, long now) {
    if (stage instanceof Write.Stage.Released(var attempt, long at)
        && attempt.call().equals(call)) {
      retryUntil += Math.max(0, now - at - toolMillis);
    } else if (isUnknown() && lastSentAt != null && attempts.isOpen(call)) {
      retryUntil += Math.max(0, now - lastSentAt - toolMillis);
    }
  }

  /**
   * Charges neither the open attempt nor the pause after it, if that much time is spare. Returns
   * what it has taken of that.
   */
  long excuseRefusal(CallId call, long toolMillis, Outcome refusal, long spareMillis, long now) {
    long retryAt =
        Backoff.retryAt(
            call, Backoff.weigh(count, refusal), refusal.retryAfterMillis(), now, Alarms.NEVER);
    if (!isCurrent(call) || retryAt - now > spareMillis - toolMillis) {
      return 0;
    }
    long millis = toolMillis + retryAt - now;
    retryUntil += millis;
    return millis;
  }

  void onLate(CallId call) {
    if (attempts.isOpen(call)) {
      note(call, attempt -> attempt.with(Caveat.TIMED_OUT));
    }
  }

  /** Until a person has spoken, an attempt that the log lacks may have had other arguments. */
  private boolean heeds(CallId call) {
    return !stage.isSettled() && (isCleared() || attempts.isOpen(call));
  }

  /**
   * Nobody knows just when the tool replied, since an order and its report can each be long on
   * their way. It did by {@code repliedBy}, and no sooner than its own time after the release.
   *
   * @param toolMillis null if that earlier bound is not to be kept
   */
  void onSuccess(
      CallId call, Outcome.Succeeded success, @Nullable Long toolMillis, long repliedBy) {
    if (!heeds(call)) {
      return;
    }
    long sentAt = stage instanceof Write.Stage.Released r ? r.at() : firstAt;
    long at = Math.max(sentAt, repliedBy);
    Long notBefore = null;
    if (toolMillis != null) {
      // A tool that deduplicates may only have repeated what it did for another attempt, even
      // for one that was written off with force or refused after a time-out.
      WriteAttempts others =
          attempts.change(
              it -> it.is(call) && it.isOpen(),
              _ -> WriteAttempt.withoutIntent(Result.NOT_SENT, Witness.WORKER));
      boolean alone = others.allow(tool.deduplicatesMillis() > 0 ? END_DOUBT : RESEND);
      long earliest = alone || hasOneUnknownAttempt() ? sentAt + toolMillis : firstAt;
      notBefore = earliest < at ? Long.valueOf(earliest) : null;
    }
    if (attempts.any(attempt -> attempt.is(call))) {
      note(call, attempt -> attempt.ended(Result.APPLIED, Witness.WORKER));
    } else {
      attempts = attempts.plus(WriteAttempt.withoutIntent(Result.APPLIED, Witness.WORKER));
    }
    stage = new Write.Stage.Applied(success.output(), success.error(), sentAt, at, notBefore, null);
  }

  /** Any but a success. */
  void onOutcome(CallId call, Outcome outcome, Witness saidBy, long now) {
    if (!heeds(call)) {
      return;
    }
    // Only an attempt's first report counts, except that a success may follow a time-out. Once it
    // is acknowledged its worker forgets it, and would answer a late inquiry with "not sent".
    if (!attempts.isOpen(call)) {
      if (outcome instanceof Outcome.Unknown(var reason, _)) {
        showReason(reason); // A refusal after the time-out.
      }
      return;
    }
    boolean current = isCurrent(call);
    boolean decides = isCleared() && (current || isUnknown());
    Result result = outcome instanceof Outcome.Unknown ? Result.UNKNOWN : Result.NOT_APPLIED;
    note(call, attempt -> attempt.ended(result, saidBy));
    if (!decides) {
      heedPause(call, outcome, current, now);
      return;
    }
    switch (outcome) {
      case Outcome.Succeeded _ -> throw new IllegalArgumentException("a success needs its dates");
      case Outcome.Unknown(var reason, long pause) when current -> retry(call, reason, pause, now);
      case Outcome.Unknown(var reason, _) -> showReason(reason);
      case Outcome.NotApplied(var reason, long pause, _) ->
          retry(call, Backoff.weigh(count, outcome), refusal(reason, current), pause, now);
      // Our own delay never uses up the tool's retry time.
      case Outcome.NotSent() when attempts.allow(RESEND) -> {
        note(call, attempt -> attempt.ended(Result.NOT_SENT, saidBy));
        sendAt(now, Migrations.NOT_SENT, true);
      }
      case Outcome.NotSent() -> sendAt(now, NOT_RESENT);
      case Outcome.Rejected rejection -> onRejected(call, rejection, current, now);
    }
    heedPause(call, outcome, current, now);
  }

  /** Of several attempts, a person could not tell whose reason they are shown. */
  private void showReason(String reason) {
    if (isCleared() && isUnknown() && hasOneUnknownAttempt()) {
      stage = unknown(reason);
    }
  }

  private void onRejected(CallId call, Outcome.Rejected rejection, boolean current, long now) {
    String reason = rejection.reason();
    // An attempt that a person wrote off had the same key, and maybe a secret that has been rotated
    // since. So the tool may be saying that it knows the key for another request.
    boolean suspect =
        hasKeyOfAWrittenOffAttempt() && tool.hasSecretInBytes() && rejection.mayBeAboutItsKey();
    if (suspect) {
      note(call, attempt -> attempt.with(Caveat.DOUBTED));
    }
    // No attempt of a backup's cluster is still running, so a retry would be refused alike.
    if (rejection.conflict() && isResend() && !(suspect && restore != null)) {
      retry(call, refusal(reason, current), 0, now);
    } else if (suspect) {
      note(call, attempt -> attempt.ended(Result.UNKNOWN, Witness.LEADER));
      giveUp(reason + "; " + KEY_REUSED);
    } else {
      giveUp(refusal(current ? reason : "its tool's refusal came late: " + reason, current));
    }
  }

  /** Alone, one attempt's refusal would read as proof that the write was not applied. */
  private String refusal(String reason, boolean ofLatest) {
    String other = ofLatest ? "an earlier" : "another";
    return attempts.allow(RESEND)
        ? reason
        : reason + "; " + other + " attempt may have been applied";
  }

  /** A resend may have fallen due while the attempt that got this refusal was open. */
  private void heedPause(CallId call, Outcome outcome, boolean current, long now) {
    Pause pause = Pause.in(outcome);
    if (pause != null && stage instanceof Write.Stage.Due due && due.at() < pause.endsAt(now)) {
      retryUntil += Math.max(0, now - due.at()); // The wait for this report was the cluster's.
      boolean refused = outcome instanceof Outcome.NotApplied;
      retry(call, refused ? refusal(pause.reason(), current) : pause.reason(), pause.millis(), now);
    }
  }

  /**
   * Whether a 409 may mean that the tool is working on an earlier attempt, even one that a person
   * wrote off.
   */
  boolean isResend() {
    return tool.deduplicatesMillis() > 0 && (!attempts.allow(FAIL) || hasKeyOfAWrittenOffAttempt());
  }

  private boolean hasKeyOfAWrittenOffAttempt() {
    return resolved != null && resolved.newKey() == null;
  }

  private boolean hasOneUnknownAttempt() {
    return count == 1 || (tool.deduplicatesMillis() == 0 && resolved == null);
  }

  /** Takes back an attempt that was logged, but never handed to its worker. */
  void withhold(CallId call, long now) {
    if (attempts.noEarlierHasLeft()) {
      retryUntil = 0; // A hold can last longer than the tool's retry time, which has not begun.
    }
    onOutcome(call, new Outcome.NotSent(), Witness.LEADER, now);
  }

  /** The worker of the released attempt does not answer. It may yet, so it stays a sender. */
  void onSilence(long now) {
    if (stage instanceof Write.Stage.Released released) {
      excuseDelay(released.attempt().call(), 0, now);
      note(released.attempt().call(), attempt -> attempt.with(Caveat.DOUBTED));
      sendAt(now, "worker " + released.attempt().worker().name() + " cannot be reached");
    }
  }

  /** Its step waits no longer for the released attempt. That is still open, so stays a sender. */
  void onOverdue(String reason, long now) {
    if (stage instanceof Write.Stage.Released released) {
      note(released.attempt().call(), attempt -> attempt.with(Caveat.DOUBTED));
      retry(released.attempt().call(), reason, 0, now);
    }
  }

  private void retry(CallId failed, String reason, long retryAfterMillis, long now) {
    retry(failed, count, reason, retryAfterMillis, now);
  }

  private void retry(CallId failed, int failures, String reason, long retryAfterMillis, long now) {
    long at = Backoff.retryAt(failed, failures, retryAfterMillis, now, retryUntil);
    if (at == Alarms.NEVER && !halted) {
      giveUp(reason);
    } else {
      sendAt(at, reason);
    }
  }

  private void giveUp(String reason) {
    stage = attempts.allow(FAIL) ? new Write.Stage.Failed(reason) : unknown(reason);
  }

  private boolean isUnknown() {
    return stage instanceof Write.Stage.Checking || stage instanceof Write.Stage.InDoubt;
  }

  /** A doubt that has been shown is not taken back for another check. */
  private Write.Stage unknown(String reason) {
    return checks && !(stage instanceof Write.Stage.InDoubt)
        ? new Write.Stage.Checking(reason)
        : new Write.Stage.InDoubt(reason);
  }

  void onFound(Json output, String readTool, long now) {
    if (stage instanceof Write.Stage.Checking) {
      long at = Math.min(now, appliedBy());
      Long notBefore = firstAt < at ? Long.valueOf(firstAt) : null;
      attempts = attempts.plus(WriteAttempt.withoutIntent(Result.APPLIED, Witness.CHECK));
      stage = new Write.Stage.Applied(output, null, firstAt, at, notBefore, readTool);
    }
  }

  /** That proves nothing: the tool may be slow to show it, or its sender may still send it. */
  void onNotFound(String why) {
    if (stage instanceof Write.Stage.Checking(String reason)) {
      stage = new Write.Stage.InDoubt(reason + "; " + why);
    }
  }

  private void sendAt(long at, String reason) {
    sendAt(at, reason, false);
  }

  private void sendAt(long at, String reason, boolean unsent) {
    if (halted) {
      stage = attempts.allow(WITHDRAW) ? new Write.Stage.Withdrawn() : unknown(reason);
    } else {
      stage = at < lastSafeAt() ? new Write.Stage.Due(at, reason, unsent) : unknown(reason);
    }
  }

  /**
   * Looks again at a write that has not moved. A queue or a hold may have outlasted the tool's
   * window, and a workflow that must stop need not wait for a person if every attempt was refused.
   */
  void review(long now) {
    if (stage instanceof Write.Stage.Due && halted && !isCleared()) {
      // To withdraw it would say that it was not applied, and free its key.
      askPerson(new Write.Stage.InDoubt(Write.RESTORED));
    } else if (stage instanceof Write.Stage.Due(long at, String reason, _)
        && (halted || now >= lastSafeAt())) {
      sendAt(Math.max(at, now), reason);
    } else if (isUnknown() && halted && !detached && isCleared() && attempts.allow(END_DOUBT)) {
      stage = new Write.Stage.Withdrawn();
    }
  }

  /**
   * A person's cancel does not say whether the cluster of a backup made the write. Nothing turns on
   * that, unless others share its key: they must not be told that it was not applied. Nor does it
   * settle a step's write that the backup itself shows may have been applied.
   */
  void halt(boolean byPerson, boolean keyed, long now) {
    boolean decides = byPerson && !keyed && (detached || attempts.allow(RESEND));
    clearedFor = decides ? restoreId() : clearedFor;
    halted = true;
    review(now);
  }

  /** Its step has moved on, so sending it now would put it out of order. */
  void detach(long now) {
    detached = true;
    halt(false, false, now);
  }

  /**
   * The last moment at which any attempt can have taken effect. A shared key's window runs from
   * then, and not from a person's answer, which may come days later.
   */
  private long appliedBy() {
    long sentBy = sentBy();
    return sentBy == Alarms.NEVER ? Alarms.NEVER : sentBy + longestArrivalMillis();
  }

  private long longestArrivalMillis() {
    return longestWithinMillis() + tool.timeoutMillis() + WorkerState.LATE_REPLY_MILLIS;
  }

  /**
   * The earliest that {@link #appliedBy} can really have been, if a person has called it applied
   * and nothing tells. Release 0.1, which began an {@code older} write, dated only a first attempt.
   */
  @Nullable Long earliestAppliedBy(boolean older) {
    if (resolved == null
        || !resolved.applied()
        || !(stage instanceof Write.Stage.Applied applied)) {
      return null;
    }
    if (firstAt == 0) {
      return 0L;
    }
    long earliest = firstAt + longestArrivalMillis();
    return older && count > 1 && earliest < applied.at() ? Long.valueOf(earliest) : null;
  }

  /** A moment after which none of its attempts was released, as far as its state tells. */
  private long sentBy() {
    if (lastSentAt != null) {
      return lastSentAt;
    }
    // Once a person has cleared it, this cluster may have sent it again.
    if (restore != null && firstAt <= restore.at() && (resolved == null || !isCleared())) {
      return restore.at();
    }
    return Migrations.sentBy(before, usableWindowMillis());
  }

  /** Whether it is in doubt about attempts that an earlier format released. */
  boolean isUndatedDoubt() {
    return stage instanceof Write.Stage.InDoubt && lastSentAt == null && isCleared();
  }

  /** Stores the earlier of two bounds for their time: its own, and this one. */
  void date(long noneAfter) {
    lastSentAt = Math.min(sentBy(), noneAfter);
  }

  void resolve(Request.Resolve answer, long now) {
    Json output = answer.output();
    boolean force = answer.force();
    String by = answer.by();
    invariant(stage instanceof Write.Stage.InDoubt, "only a doubt is resolved", by);
    boolean stopped = !attempts.any(WriteAttempt::isOpen) && unloggedSender == null;
    boolean forced = output == null && !stopped;
    invariant(force || !forced, "a sender that may still send needs force", by);
    invariant(answer.newKey() == null || stopped, "a new key follows every sender", by);
    long at = Math.min(now, appliedBy());
    resolved = new Resolution(by, now, output != null, forced, null, answer.newKey());
    clearedFor = restoreId();
    if (output != null) {
      attempts = attempts.plus(WriteAttempt.withoutIntent(Result.APPLIED, Witness.PERSON));
      stage = new Write.Stage.Applied(output, null, firstAt == 0 ? at : firstAt, at, null, null);
      return;
    }
    attempts = attempts.writtenOff(forced);
    retryUntil = 0;
    sendAt(now, "resolved as not applied");
  }
}
