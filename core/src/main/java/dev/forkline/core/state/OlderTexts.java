package dev.forkline.core.state;

import org.jspecify.annotations.Nullable;

/**
 * What earlier formats store or send only in the words of an error. These are those words, whatever
 * today's messages say, and they count only where a record has no component for the fact.
 */
public final class OlderTexts {
  public static final String UNRECORDED = "; its next step may have made writes that are not shown";
  public static final String NOT_SENT = "its worker did not send it";

  private OlderTexts() {}

  static boolean sayUnrecorded(@Nullable String error) {
    return error != null && error.endsWith(UNRECORDED);
  }

  public static boolean sayUnprocessable(String reason) {
    return reason.startsWith("HTTP 422");
  }

  static boolean sayNotSent(String reason) {
    return reason.equals(NOT_SENT);
  }

  /** Release 0.1 carried on from a stopped {@code for_each}, and dropped its list of items. */
  public static boolean sayCutShort(Submission workflow, StepRecord step) {
    return workflow.rules() == null
        && step.error() != null
        && step.error().endsWith(" items: it was stopped");
  }
}
