package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * One try at a write, and what is known of it.
 *
 * @param intent null if no one worker is known: for folded attempts, for one that a restore may
 *     have lost, and for "one of them" in the answer of a person or a check
 * @param releasedAt 0 if it has no intent
 * @param awaitedMillis for how long its step waited for it in vain. It is only shown.
 */
@Since(Formats.SIXTH)
public record WriteAttempt(
    Write.@Nullable Intent intent,
    long releasedAt,
    long awaitedMillis,
    Result result,
    Witness saidBy,
    Caveat caveat) {

  /** From the one that rules out most to the one that rules out least. */
  public enum Result {
    /** It never left, and no other attempt was unknown meanwhile. */
    NOT_SENT,
    NOT_APPLIED,
    /** It has ended, but only a late success or a person can say how. */
    UNKNOWN,
    /** Its worker has not reported, and may still send it. */
    OPEN,
    APPLIED
  }

  /** Who gave the result. */
  public enum Witness {
    WORKER,
    /** It released the attempt, kept it back, or saw that its worker had died. */
    LEADER,
    /** The read that its tool's {@code settle} names. */
    CHECK,
    PERSON,
    RESTORE,
    /** A log of format 5 or before, which does not tell who it was. */
    OLDER_LOG
  }

  /** What weakens a result of "not applied", from least to most. Only a person lifts it. */
  public enum Caveat {
    NONE,
    /** Its result was unknown for a time, as while its worker was silent. */
    DOUBTED,
    /** A person wrote it off while a worker could still have sent it. */
    FORCED,
    /** Its tool had it past a time-out, so a proxy may have refused it while the tool went on. */
    TIMED_OUT
  }

  public static WriteAttempt released(Write.Intent intent, long at) {
    return new WriteAttempt(intent, at, 0, Result.OPEN, Witness.LEADER, Caveat.NONE);
  }

  public static WriteAttempt withoutIntent(Result result, Witness saidBy) {
    return new WriteAttempt(null, 0, 0, result, saidBy, Caveat.NONE).ended(result, saidBy);
  }

  public boolean is(CallId call) {
    return intent != null && intent.call().equals(call);
  }

  public boolean isOpen() {
    return result == Result.OPEN;
  }

  public WriteAttempt ended(Result how, Witness witness) {
    return new WriteAttempt(intent, releasedAt, awaitedMillis, how, witness, caveat)
        .with(how == Result.UNKNOWN ? Caveat.DOUBTED : Caveat.NONE);
  }

  /** With the worse of the two caveats. */
  public WriteAttempt with(Caveat other) {
    return other.compareTo(caveat) <= 0
        ? this
        : new WriteAttempt(intent, releasedAt, awaitedMillis, result, saidBy, other);
  }

  public WriteAttempt awaitedFor(long millis) {
    return new WriteAttempt(intent, releasedAt, millis, result, saidBy, caveat);
  }

  /** A person says that it was not applied. That lifts its caveat, unless it took force. */
  WriteAttempt writtenOff(boolean forced) {
    Result how = result == Result.NOT_SENT ? result : Result.NOT_APPLIED;
    Caveat left = forced ? Caveat.FORCED : Caveat.NONE;
    return new WriteAttempt(intent, releasedAt, awaitedMillis, how, Witness.PERSON, left);
  }

  /** One entry for two that have ended, which proves no more than the weaker of them. */
  WriteAttempt foldedWith(WriteAttempt other) {
    WriteAttempt weaker = other.result.compareTo(result) > 0 ? other : this;
    long millis = awaitedMillis + other.awaitedMillis;
    return new WriteAttempt(null, 0, millis, weaker.result, weaker.saidBy, caveat)
        .with(other.caveat);
  }
}
