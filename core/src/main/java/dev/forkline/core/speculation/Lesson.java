package dev.forkline.core.speculation;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.predictor.Answer;
import dev.forkline.core.predictor.Question;

/** Something real that one coordinator has seen, and tells the others. Never a guess. */
sealed interface Lesson {
  /**
   * A step gave this answer; if {@code refuted}, to arguments that its workflow did not need.
   *
   * @param call its name among the {@link LatestReplies}
   */
  record Answered(
      Question question,
      Answer answer,
      boolean refuted,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long call)
      implements Lesson {}

  /** A step's tool took this long. */
  record Timed(String namespace, String runbook, String step, long millis) implements Lesson {}

  /** Both attempts of a hedged call have ended. */
  @Since(Formats.SECOND)
  record Hedged(
      String namespace, String runbook, String tool, HedgeTime time, HedgeRecord.Payoff payoff)
      implements Lesson {}

  /** A reply to a step, by the definition with the digest {@code tool}, showed a cache or none. */
  @Since(Formats.SIXTH)
  record Cached(String namespace, String runbook, String step, String tool, boolean shown)
      implements Lesson {}
}
