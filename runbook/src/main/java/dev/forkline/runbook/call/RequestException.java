package dev.forkline.runbook.call;

/** A request cannot be made, so nothing was sent. The message holds no secret. */
public final class RequestException extends Exception {
  private static final long serialVersionUID = 1;

  private final boolean secretMissing;

  public RequestException(String message, boolean secretMissing) {
    super(message, null, false, false);
    this.secretMissing = secretMissing;
  }

  /**
   * Whether this worker lacks a secret. If not, the arguments are at fault, and no retry can help.
   */
  public boolean secretMissing() {
    return secretMissing;
  }
}
