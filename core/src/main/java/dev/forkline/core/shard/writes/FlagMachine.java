package dev.forkline.core.shard.writes;

import static dev.forkline.core.Invariants.invariant;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Pause;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.OlderTexts;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteAttempt;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rules of one write: when it may be sent again, and when nobody can know.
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
final class FlagMachine implements WriteRules {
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
  private final List<Write.Intent> senders;
  private final int moves;
  private Write.Stage stage;
  private int attempts;
  private boolean maybeApplied;
  private boolean doubted;
  private boolean halted;
  private boolean detached;
  private long firstAt;
  private long retryUntil;
  private @Nullable Resolution resolved;
  private @Nullable String clearedFor;
  private @Nullable Long lastSentAt;
  private Write.@Nullable Intent original;
  private @Nullable Boolean firstToLeave;
  private Write.@Nullable OriginalDigest digest;
  private @Nullable Boolean answeredLate;
  private @Nullable Boolean unloggedSender;

  /** {@code skewMillis} is how far this clock may be from the one that timed the first attempt. */
  FlagMachine(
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
    senders = new ArrayList<>(state.senders());
    moves = state.revision();
    stage = state.stage();
    attempts = state.attempts();
    maybeApplied = state.maybeApplied();
    doubted = state.doubted();
    halted = state.halted();
    detached = state.detached();
    firstAt = state.firstAt();
    retryUntil = state.retryUntil();
    resolved = state.resolved();
    clearedFor = state.clearedFor();
    lastSentAt = state.lastSentAt();
    original = state.original();
    firstToLeave = state.firstToLeave();
    digest = state.digest();
    answeredLate = state.answeredLate();
    unloggedSender = state.unloggedSender();
    checks = hasCheck && isCleared();
  }

  public Write.State state(long now) {
    return new Write.State(
        stage,
        attempts,
        List.copyOf(senders),
        maybeApplied,
        doubted,
        halted,
        detached,
        firstAt,
        retryUntil,
        resolved,
        moves,
        clearedFor,
        lastSentAt,
        original,
        firstToLeave,
        digest,
        answeredLate,
        null,
        unloggedSender);
  }

  static boolean isSettled(Write.Stage stage) {
    return switch (stage) {
      case Write.Stage.Due _,
          Write.Stage.Released _,
          Write.Stage.Checking _,
          Write.Stage.InDoubt _ ->
          false;
      case Write.Stage.Applied _, Write.Stage.Failed _, Write.Stage.Withdrawn _ -> true;
    };
  }

  /** Whether the world may already have been changed, or may still be, by an earlier attempt. */
  private boolean isUnsure() {
    return maybeApplied || !senders.isEmpty();
  }

  /** Whether every attempt is known to have done nothing, with none written off by force. */
  private boolean isRefuted() {
    return mayBeWithdrawn() && isCleared() && (resolved == null || !resolved.forced());
  }

  /** One that has timed out can only be applied or stay in doubt, whatever its tool said later. */
  private boolean mayBeWithdrawn() {
    return !isUnsure() && answeredLate == null;
  }

  private boolean isCleared() {
    return Objects.equals(clearedFor, restoreId());
  }

  private @Nullable String restoreId() {
    return restore == null ? null : restore.id();
  }

  /** A backup's senders are gone, with whatever they knew. After a lost majority they run on. */
  public void onRestored() {
    lastSentAt = null; // The old cluster may have sent it again at any time.
    if (!senders.isEmpty() && !isSettled(stage)) {
      if (restore == null || restore.inPlace() == null) {
        senders.clear();
      } else if (digest instanceof Write.OriginalDigest.Awaited) {
        digest = null; // Its go-ahead may be among what was lost.
      }
      maybeApplied = true;
      doubted = true;
      stage = new Write.Stage.InDoubt(Write.RESTORED);
    } else if (stage instanceof Write.Stage.Checking(String reason)) {
      stage = new Write.Stage.InDoubt(reason);
    }
  }

  /**
   * No worker can be asked about an attempt that only lost replicas had logged. So a doubt that may
   * be about one has a sender for as long as {@code mayBeOpen}.
   */
  public void allowForAnUnloggedAttempt(BooleanSupplier mayBeOpen) {
    boolean possible =
        stage instanceof Write.Stage.InDoubt doubt
            && (unloggedSender != null || !isCleared() || doubt.mayRepeat() != null);
    unloggedSender = (possible && mayBeOpen.getAsBoolean()) ? true : null;
  }

  /** For how long after its release an attempt can be open, whichever one it was. */
  static long longestLifeMillis(long timeoutMillis) {
    return patienceMillis(MOST_DOUBLINGS) + timeoutMillis + WorkerState.LATE_REPLY_MILLIS;
  }

  /** An attempt that may have been made elsewhere gets a number for the person's word to name. */
  public void askPerson(Write.Stage.InDoubt question) {
    if (wasOnlyWithheld()) {
      firstAt = 0; // As if none was released, so that it may still follow its tool's definition.
    }
    attempts++;
    stage = question;
  }

  /** The last moment at which another attempt may be sent without risking a second effect. */
  public long lastSafeAt() {
    if (!isUnsure()) {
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
  public @Nullable Long forgottenAt() {
    return isUnsure() ? firstAt + tool.deduplicatesMillis() - skewMillis : null;
  }

  private static long patienceMillis(int lateAttempts) {
    return SEND_WITHIN_MILLIS << Math.min(lateAttempts, MOST_DOUBLINGS);
  }

  /** The longest that any attempt so far can have been given to leave its worker. */
  public long longestWithinMillis() {
    return longestWithinMillis(attempts);
  }

  static long longestWithinMillis(int attempts) {
    return patienceMillis(Math.max(0, attempts - 1));
  }

  /** How long the next attempt stays valid, after so many in a row that came too late. */
  public long sendWithinMillis(int lateAttempts, long now) {
    long patience = patienceMillis(lateAttempts);
    if (isUnsure()) {
      return Math.min(patience, lastSafeAt() - now);
    }
    if (tool.deduplicatesMillis() == 0) {
      return patience;
    }
    // If its worker falls silent, a resend may be applied first, so this one too must leave within
    // the window. A shorter window than this is over before a worker counts as silent.
    return Math.min(patience, Math.max(usableWindowMillis(), SEND_WITHIN_MILLIS));
  }

  /** Whether no byte of it can have left: none was released, or only those that were not sent. */
  public boolean hasNeverLeft() {
    return isCleared() && stage instanceof Write.Stage.Due && (firstAt == 0 || wasOnlyWithheld());
  }

  private boolean wasOnlyWithheld() {
    return isFirstToLeave()
        && stage instanceof Write.Stage.Due due
        && Boolean.TRUE.equals(due.unsent());
  }

  /** Whether no attempt before its latest has left. */
  public boolean isFirstToLeave() {
    return attempts == 1 || firstToLeave != null;
  }

  /** The retry time was the old definition's, and no attempt has used any of it. */
  public void onRedefined() {
    retryUntil = 0;
  }

  /** Whether it could still fail, since no outcome of it was ever unknown. */
  public boolean mayFail() {
    return !doubted && !isUnsure();
  }

  /** Fails a write that must not be sent. */
  public void refuse(String reason) {
    invariant(stage instanceof Write.Stage.Due && mayFail(), "a doubted write never fails", reason);
    stage = new Write.Stage.Failed(reason);
  }

  /**
   * Of the time since it was due, only {@code limitedMillis} at its tool's own limits use up its
   * retry time.
   *
   * @param bytesMayVary whether workers must compare a resend with this attempt
   */
  public void release(Write.Intent attempt, boolean bytesMayVary, long limitedMillis, long now) {
    invariant(stage instanceof Write.Stage.Due && !halted, "only a due write leaves", attempt);
    invariant(isCleared(), "after a restore, a person decides first", attempt);
    invariant(now < lastSafeAt(), "a write that may be applied is not sent again", attempt);
    firstToLeave = (attempts > 0 && hasNeverLeft()) ? true : null;
    if (mayFail()) {
      firstAt = now;
    }
    if (retryUntil == 0) {
      retryUntil = now + tool.retryForMillis();
    } else if (stage instanceof Write.Stage.Due due) {
      retryUntil += Math.max(0, now - due.at() - limitedMillis);
    }
    if (!isUnsure()) {
      original = tool.deduplicatesMillis() > 0 && bytesMayVary ? attempt : null;
      digest = original == null ? null : new Write.OriginalDigest.Awaited();
    }
    lastSentAt = now;
    attempts++;
    senders.add(attempt);
    stage = new Write.Stage.Released(attempt, now);
  }

  /** The attempt whose bytes the next must be known to have, or null if any worker may send it. */
  public Write.@Nullable Intent toEqual() {
    return isUnsure() ? original : null;
  }

  /** The original, while it is open and certainly has had no go-ahead. */
  public Write.@Nullable Intent awaitingGoAhead() {
    return digest instanceof Write.OriginalDigest.Awaited && senders.contains(original)
        ? original
        : null;
  }

  /** A resend tells it again, since the key of the earlier one may be on its way out. */
  public void onDigest(String value) {
    digest = new Write.OriginalDigest.Known(value);
  }

  public void onOutOfRetryTime() {
    if (stage instanceof Write.Stage.Due(_, String reason, _)) {
      giveUp(reason);
    }
  }

  public void onNoWorker(String reason) {
    giveUp(refusal(reason, true));
  }

  public void onBoundWorkerGone() {
    if (stage instanceof Write.Stage.Due(_, String reason, _)) {
      giveUp(
          reason
              + "; its request holds a secret, and no other worker can tell if its own is the same");
    }
  }

  /** Only the tool's own time uses up its retry time, and not an attempt's way there or back. */
  public void excuseDelay(CallId call, long toolMillis, long now) {
    if (stage instanceof Write.Stage.Released(var attempt, long at)
        && attempt.call().equals(call)) {
      retryUntil += Math.max(0, now - at - toolMillis);
    } else if (isUnknown()
        && lastSentAt != null
        && senders.stream().anyMatch(sender -> sender.call().equals(call))) {
      retryUntil += Math.max(0, now - lastSentAt - toolMillis);
    }
  }

  /**
   * Charges neither the open attempt nor the pause after it, if that much time is spare. Returns
   * what it has taken of that.
   */
  public long excuseRefusal(
      CallId call, long toolMillis, Outcome refusal, long spareMillis, long now) {
    long retryAt =
        Backoff.retryAt(
            call, Backoff.weigh(attempts, refusal), refusal.retryAfterMillis(), now, Alarms.NEVER);
    boolean open = stage instanceof Write.Stage.Released r && r.attempt().call().equals(call);
    if (!open || retryAt - now > spareMillis - toolMillis) {
      return 0;
    }
    long millis = toolMillis + retryAt - now;
    retryUntil += millis;
    return millis;
  }

  public void onLate(CallId call) {
    if (senders.stream().anyMatch(sender -> sender.call().equals(call))) {
      answeredLate = true;
    }
  }

  /** Until a person has spoken, an attempt that the log lacks may have had other arguments. */
  private boolean heeds(CallId call) {
    return !isSettled(stage)
        && (isCleared() || senders.stream().anyMatch(sender -> sender.call().equals(call)));
  }

  /**
   * Nobody knows just when the tool replied, since an order and its report can each be long on
   * their way. It did by {@code repliedBy}, and no sooner than its own time after the release.
   *
   * @param toolMillis null if that earlier bound is not to be kept
   */
  public void onSuccess(
      CallId call, Outcome.Succeeded success, @Nullable Long toolMillis, long repliedBy) {
    if (!heeds(call)) {
      return;
    }
    senders.removeIf(sender -> sender.call().equals(call));
    long sentAt = stage instanceof Write.Stage.Released r ? r.at() : firstAt;
    long at = Math.max(sentAt, repliedBy);
    Long notBefore = null;
    if (toolMillis != null) {
      // A tool that deduplicates may only have repeated what it did for another attempt.
      long earliest = isUnsure() && !hasOneUnknownAttempt() ? firstAt : sentAt + toolMillis;
      notBefore = earliest < at ? Long.valueOf(earliest) : null;
    }
    stage = new Write.Stage.Applied(success.output(), success.error(), sentAt, at, notBefore, null);
  }

  public void onOutcome(CallId call, Outcome outcome, WriteAttempt.Witness saidBy, long now) {
    onOutcome(call, outcome, now);
  }

  /** Any but a success. */
  public void onOutcome(CallId call, Outcome outcome, long now) {
    if (!heeds(call)) {
      return;
    }
    boolean current = stage instanceof Write.Stage.Released r && r.attempt().call().equals(call);
    // Only an attempt's first report counts, except that a success may follow a time-out. Once it
    // is acknowledged its worker forgets it, and would answer a late inquiry with "not sent".
    boolean first = senders.removeIf(sender -> sender.call().equals(call));
    if (!isCleared()) {
      return; // The log may lack other attempts.
    }
    boolean decides = first && (current || isUnknown());
    switch (outcome) {
      case Outcome.Succeeded _ -> throw new IllegalArgumentException("a success needs its dates");
      case Outcome.Unknown(var reason, long pause) when first -> {
        maybeApplied = true;
        doubted = true;
        if (current) {
          retry(call, reason, pause, now);
        } else if (hasOneUnknownAttempt() && isUnknown()) {
          stage = unknown(reason);
        }
      }
      // A refusal after the time-out.
      case Outcome.Unknown(var reason, _) when hasOneUnknownAttempt() && isUnknown() ->
          stage = unknown(reason);
      case Outcome.NotApplied(var reason, long pause, _) when decides ->
          retry(call, Backoff.weigh(attempts, outcome), refusal(reason, current), pause, now);
      // Our own delay never uses up the tool's retry time.
      case Outcome.NotSent() when decides ->
          sendAt(now, isUnsure() ? NOT_RESENT : OlderTexts.NOT_SENT, !isUnsure());
      case Outcome.Rejected(var reason, boolean conflict, _) when decides -> {
        boolean suspect = mayBeAboutOtherBytes(reason, conflict);
        doubted |= suspect;
        // No attempt of a backup's cluster is still running, so a retry would be refused alike.
        if (conflict && isResend() && !(suspect && restore != null)) {
          retry(call, refusal(reason, current), 0, now);
        } else if (suspect) {
          maybeApplied = true;
          giveUp(reason + "; " + KEY_REUSED);
        } else {
          giveUp(refusal(current ? reason : "its tool's refusal came late: " + reason, current));
        }
      }
      case Outcome.Unknown _, Outcome.NotApplied _, Outcome.NotSent _, Outcome.Rejected _ -> {}
    }
    if (first) {
      heedPause(call, outcome, current, now);
    }
  }

  /**
   * An attempt that a person wrote off had the same key, and maybe a secret that has been rotated
   * since. These are the statuses by which a tool says that it knows the key for another request.
   */
  private boolean mayBeAboutOtherBytes(String reason, boolean conflict) {
    return hasKeyOfAWrittenOffAttempt()
        && tool.hasSecretInBytes()
        && (conflict || reason.startsWith("HTTP 422"));
  }

  /** Alone, one attempt's refusal would read as proof that the write was not applied. */
  private String refusal(String reason, boolean ofLatest) {
    String other = ofLatest ? "an earlier" : "another";
    return isUnsure() ? reason + "; " + other + " attempt may have been applied" : reason;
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
  public boolean isResend() {
    return tool.deduplicatesMillis() > 0 && (isUnsure() || doubted || hasKeyOfAWrittenOffAttempt());
  }

  private boolean hasKeyOfAWrittenOffAttempt() {
    return resolved != null && resolved.newKey() == null;
  }

  /** Of several, a person could not tell whose refusal they are shown. */
  private boolean hasOneUnknownAttempt() {
    return attempts == 1 || (tool.deduplicatesMillis() == 0 && resolved == null);
  }

  /** Takes back an attempt that was logged, but never handed to its worker. */
  public void withhold(CallId call, long now) {
    if (isFirstToLeave()) {
      retryUntil = 0; // A hold can last longer than the tool's retry time, which has not begun.
    }
    onOutcome(call, new Outcome.NotSent(), now);
  }

  /** The worker of the released attempt does not answer. It may yet, so it stays a sender. */
  public void onSilence(long now) {
    if (stage instanceof Write.Stage.Released released) {
      excuseDelay(released.attempt().call(), 0, now);
      doubted = true;
      sendAt(now, "worker " + released.attempt().worker().name() + " cannot be reached");
    }
  }

  /** Its step waits no longer for the released attempt. That is still open, so stays a sender. */
  public void onOverdue(String reason, long now) {
    if (stage instanceof Write.Stage.Released released) {
      doubted = true;
      retry(released.attempt().call(), reason, 0, now);
    }
  }

  private void retry(CallId failed, String reason, long retryAfterMillis, long now) {
    retry(failed, attempts, reason, retryAfterMillis, now);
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
    stage = doubted || isUnsure() ? unknown(reason) : new Write.Stage.Failed(reason);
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

  public void onFound(Json output, String readTool, long now) {
    if (stage instanceof Write.Stage.Checking) {
      long at = Math.min(now, appliedBy());
      Long notBefore = firstAt < at ? Long.valueOf(firstAt) : null;
      stage = new Write.Stage.Applied(output, null, firstAt, at, notBefore, readTool);
    }
  }

  /** That proves nothing: the tool may be slow to show it, or its sender may still send it. */
  public void onNotFound(String why) {
    if (stage instanceof Write.Stage.Checking(String reason)) {
      stage = new Write.Stage.InDoubt(reason + "; " + why);
    }
  }

  private void sendAt(long at, String reason) {
    sendAt(at, reason, false);
  }

  private void sendAt(long at, String reason, boolean unsent) {
    if (halted) {
      stage = mayBeWithdrawn() ? new Write.Stage.Withdrawn() : unknown(reason);
    } else {
      stage = at < lastSafeAt() ? new Write.Stage.Due(at, reason, unsent) : unknown(reason);
    }
  }

  /**
   * Looks again at a write that has not moved. A queue or a hold may have outlasted the tool's
   * window, and a workflow that must stop need not wait for a person if every attempt was refused.
   */
  public void review(long now) {
    if (stage instanceof Write.Stage.Due && halted && !isCleared()) {
      // To withdraw it would say that it was not applied, and free its key.
      askPerson(new Write.Stage.InDoubt(Write.RESTORED));
    } else if (stage instanceof Write.Stage.Due(long at, String reason, _)
        && (halted || now >= lastSafeAt())) {
      sendAt(Math.max(at, now), reason);
    } else if (isUnknown() && halted && !detached && isRefuted()) {
      stage = new Write.Stage.Withdrawn();
    }
  }

  /**
   * A person's cancel does not say whether the cluster of a backup made the write. Nothing turns on
   * that, unless others share its key: they must not be told that it was not applied. Nor does it
   * settle a step's write that the backup itself shows may have been applied.
   */
  public void halt(boolean byPerson, boolean keyed, long now) {
    boolean decides = byPerson && !keyed && (detached || !isUnsure());
    clearedFor = decides ? restoreId() : clearedFor;
    halted = true;
    review(now);
  }

  /** Its step has moved on, so sending it now would put it out of order. */
  public void detach(long now) {
    detached = true;
    halt(false, false, now);
  }

  /**
   * The last moment at which any attempt can have taken effect. A shared key's window runs from
   * then, and not from a person's word, which may come days later.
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
  public @Nullable Long earliestAppliedBy(boolean older) {
    if (resolved == null
        || !resolved.applied()
        || !(stage instanceof Write.Stage.Applied applied)) {
      return null;
    }
    if (firstAt == 0) {
      return 0L;
    }
    long earliest = firstAt + longestArrivalMillis();
    return older && attempts > 1 && earliest < applied.at() ? Long.valueOf(earliest) : null;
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
    if (firstAt == 0 || (attempts > 1 && mayHaveLeftUndated())) {
      return Alarms.NEVER;
    }
    return attempts == 1 ? firstAt : firstAt + usableWindowMillis();
  }

  /**
   * An earlier format dates each attempt in {@code firstAt}, or resends it within the tool's window
   * from then, unless a doubt about the one before was lifted. That takes a resolve, or a report
   * after a silence. The report is one move more than the two of each attempt and that of a halt.
   */
  private boolean mayHaveLeftUndated() {
    return resolved != null || moves > 2 * attempts + (halted ? 1 : 0);
  }

  /** Whether it is in doubt about attempts that an earlier format released. */
  public boolean isUndatedDoubt() {
    return stage instanceof Write.Stage.InDoubt && lastSentAt == null && isCleared();
  }

  /** Stores the earlier of two bounds for their time: its own, and this one. */
  public void date(long noneAfter) {
    lastSentAt = Math.min(sentBy(), noneAfter);
  }

  public void resolve(Request.Resolve word, long now) {
    Json output = word.output();
    boolean force = word.force();
    String by = word.by();
    invariant(stage instanceof Write.Stage.InDoubt, "only a doubt is resolved", by);
    boolean stopped = senders.isEmpty() && unloggedSender == null;
    boolean forced = output == null && !stopped;
    invariant(force || !forced, "a sender that may still send needs force", by);
    invariant(word.newKey() == null || stopped, "a new key follows every sender", by);
    long at = Math.min(now, appliedBy());
    resolved = new Resolution(by, now, output != null, forced, null, word.newKey());
    clearedFor = restoreId();
    if (output != null) {
      stage = new Write.Stage.Applied(output, null, firstAt == 0 ? at : firstAt, at, null, null);
      return;
    }
    senders.clear();
    maybeApplied = false;
    doubted = forced;
    answeredLate = null;
    retryUntil = 0;
    sendAt(now, "resolved as not applied");
  }
}
