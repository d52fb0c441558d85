package dev.forkline.core.state;

import dev.forkline.runbook.Json;

/**
 * A write whose outcome is unknown. With a shared key, {@code write} may be another workflow's.
 *
 * @param senderStopped whether it is certain that no worker will still send it
 * @param args what every attempt sent, by which a person can look for it in the tool; JSON's null
 *     in any but the sender's own state
 */
public record Doubt(WriteId write, int attempt, boolean senderStopped, String reason, Json args) {
  private static final int NUMBERS_PER_ITEM = 1000;

  /** The same doubt, with its attempt under another number. */
  public Doubt plus(int offset) {
    return new Doubt(write, attempt + offset, senderStopped, reason, args);
  }

  /** For lists and for those who share a key, of whom there may be thousands. */
  public Doubt withoutArgs() {
    return new Doubt(write, attempt, senderStopped, reason, Json.NULL);
  }

  /** The number that resolves it once its step has carried on, maybe with other items in doubt. */
  public int attemptOnceCarriedOn() {
    return write.item() * NUMBERS_PER_ITEM + attempt;
  }
}
