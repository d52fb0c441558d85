package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;

/** Ends an {@link Edit} early. */
final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Verdict.Cause cause;

  Refusal(Verdict.Cause cause, String message) {
    super(message, null, false, false);
    this.cause = cause;
  }

  static Refusal missing(Object what) {
    return new Refusal(Verdict.Cause.NOT_FOUND, "There is no " + what + ".");
  }

  static Refusal conflict(String message) {
    return new Refusal(Verdict.Cause.CONFLICT, message);
  }

  Verdict verdict() {
    return new Verdict.Refused(cause, requireNonNull(getMessage()));
  }
}
