package dev.forkline.core.state;

/**
 * A write whose outcome is unknown. With a shared key, {@code write} may be another workflow's.
 *
 * @param senderStopped whether it is certain that no worker will still send it
 */
public record Doubt(WriteId write, int attempt, boolean senderStopped, String reason) {
  private static final int NUMBERS_PER_ITEM = 1000;

  /** The same doubt, with its attempt under another number. */
  public Doubt plus(int offset) {
    return new Doubt(write, attempt + offset, senderStopped, reason);
  }

  /** The number that resolves it once its step has carried on, maybe with other items in doubt. */
  public int attemptOnceCarriedOn() {
    return write.item() * NUMBERS_PER_ITEM + attempt;
  }
}
