package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * A write whose outcome is unknown. With a shared key, {@code write} may be another workflow's.
 *
 * @param senderStopped whether it is certain that no worker will still send it
 * @param args what every attempt sent, by which a person can look for it in the tool; JSON's null
 *     in any but the sender's own state
 * @param restored true if it is the cluster of a backup that may have made the write, else null
 * @param mayRepeat true if it is an upgrade that has caused the doubt, else null
 */
public record Doubt(
    WriteId write,
    int attempt,
    boolean senderStopped,
    String reason,
    Json args,
    @Since(Formats.SECOND) @Nullable Boolean restored,
    @Since(Formats.FOURTH) @Nullable Boolean mayRepeat) {
  /** Begins the reason of a doubt that an upgrade has caused. */
  public static final String MAY_REPEAT =
      "an upgrade, a lost majority or a time that was set back has left it unknown whether this write repeats one whose shared key still holds";

  private static final String MAY_BE_UNDONE = "the old cluster may have undone ";

  private static final int NUMBERS_PER_ITEM = 1000;

  /** Whether it may never have been sent, so that no step carries on past it unasked. */
  public boolean needsDecision() {
    return restored != null || mayRepeat != null;
  }

  /** The same doubt, for a write that may not be this one although its key has the same text. */
  public Doubt ofLookalike() {
    String both = MAY_REPEAT + ", and that one is in doubt: " + reason;
    return needsDecision()
        ? this
        : new Doubt(write, attempt, senderStopped, both, args, restored, true);
  }

  /** The same doubt, with its attempt under another number. */
  public Doubt plus(int offset) {
    return new Doubt(write, attempt + offset, senderStopped, reason, args, restored, mayRepeat);
  }

  /** For lists and for those who share a key, of whom there may be thousands. */
  public Doubt withoutArgs() {
    return withArgs(Json.NULL);
  }

  public Doubt withArgs(Json sent) {
    return new Doubt(write, attempt, senderStopped, reason, sent, restored, mayRepeat);
  }

  /** The same doubt, about a write that the cluster of a backup may have made. */
  public Doubt ofRestore() {
    return new Doubt(write, attempt, senderStopped, reason, args, true, mayRepeat);
  }

  /** What a person is asked of these steps after a restore. */
  public static String undoQuestion(String steps) {
    return MAY_BE_UNDONE + steps + " since. Look for that in its tool";
  }

  /** Whether a word on it also answers an {@link #undoQuestion}. */
  public boolean asksAboutUndos() {
    return reason.contains(MAY_BE_UNDONE);
  }

  /** The same doubt, with more for a person to check. */
  public Doubt adding(String question) {
    return new Doubt(
        write, attempt, senderStopped, reason + "; " + question, args, restored, mayRepeat);
  }

  /** The number that resolves it once its step has carried on, maybe with other items in doubt. */
  public int attemptOnceCarriedOn() {
    return numberOf(write.item(), attempt);
  }

  /** The same doubt, under that number. */
  public Doubt onceCarriedOn() {
    return plus(attemptOnceCarriedOn() - attempt);
  }

  static int numberOf(int item, int attempt) {
    return item * NUMBERS_PER_ITEM + attempt;
  }
}
