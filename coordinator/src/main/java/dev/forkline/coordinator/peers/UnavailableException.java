package dev.forkline.coordinator.peers;

import java.util.concurrent.CompletionException;

/** No sure answer can be had now. What was asked may have happened, and is safe to ask again. */
public final class UnavailableException extends RuntimeException {

  private static final long serialVersionUID = 1;

  public UnavailableException(String message) {
    super(message, null, false, false);
  }

  /** A future's failure, in words. */
  public static String reason(Throwable failure) {
    Throwable cause = failure;
    while (cause instanceof CompletionException && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause.getMessage() == null ? cause.toString() : cause.getMessage();
  }
}
