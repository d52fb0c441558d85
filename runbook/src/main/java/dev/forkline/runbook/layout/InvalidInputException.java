package dev.forkline.runbook.layout;

/** A workflow's input does not fit its runbook. The message is for the user. */
public final class InvalidInputException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public InvalidInputException(String message) {
    super(message);
  }
}
