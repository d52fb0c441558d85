package dev.forkline.runbook.expression;

import static java.util.Objects.requireNonNull;

/** An expression cannot be compiled or evaluated. The message is for the user. */
public final class ExpressionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ExpressionException(String message) {
    // No stack trace: on a guessed path this is an ordinary outcome, and must be cheap.
    super(message, null, false, false);
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
