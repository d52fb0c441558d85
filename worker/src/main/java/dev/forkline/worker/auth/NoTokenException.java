package dev.forkline.worker.auth;

/** No token could be had, so the tool was not called. The message may hold a secret. */
public final class NoTokenException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean refused;
  private final long retryAfterMillis;

  NoTokenException(String why, boolean refused, long retryAfterMillis) {
    super("no OAuth token: " + why, null, false, false);
    this.refused = refused;
    this.retryAfterMillis = retryAfterMillis;
  }

  /** Whether asking again would not help. */
  public boolean refused() {
    return refused;
  }

  public long retryAfterMillis() {
    return retryAfterMillis;
  }
}
