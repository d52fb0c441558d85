package dev.forkline.core.speculation;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.predictor.Answer;
import dev.forkline.core.predictor.Question;

/** Something real that one coordinator has seen, and tells the others. Never a guess. */
sealed interface Lesson {
  /** A step gave this answer; if {@code refuted}, to arguments that its workflow did not need. */
  record Answered(Question question, Answer answer, boolean refuted) implements Lesson {}

  /** A step's tool took this long. */
  record Timed(String namespace, String runbook, String step, long millis) implements Lesson {}

  /** Both attempts of a hedged call have ended. */
  @Since(Formats.SECOND)
  record Hedged(
      String namespace, String runbook, String tool, HedgeTime time, HedgeRecord.Payoff payoff)
      implements Lesson {}
}
