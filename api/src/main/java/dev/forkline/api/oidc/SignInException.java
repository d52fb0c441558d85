package dev.forkline.api.oidc;

/** Why a sign-in has failed, in words for the person. */
public final class SignInException extends Exception {
  private static final long serialVersionUID = 1;

  private final boolean passing;

  private SignInException(String message, boolean passing) {
    super(message, null, false, false);
    this.passing = passing;
  }

  static SignInException refused(String message) {
    return new SignInException(message, false);
  }

  static SignInException unavailable(String message) {
    return new SignInException(message, true);
  }

  /** Whether asking again, or asking another node, may succeed. */
  public boolean isPassing() {
    return passing;
  }
}
