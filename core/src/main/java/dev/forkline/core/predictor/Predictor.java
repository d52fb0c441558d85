package dev.forkline.core.predictor;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Guesses parts of a step's output. A wrong guess costs a call and never a right answer, so any
 * implementation is safe, as long as it is thread-safe, quick, and keeps namespaces apart.
 */
public interface Predictor {
  /** The likely answers, likeliest first. Their odds add up to 1 at most. */
  Forecast guess(Question question);

  /** Learns from a real result, and says whether the first guess would have been right. */
  boolean learn(Question question, Answer answer);

  /**
   * Offers a real result for arguments that were guessed wrong, and says whether it was of use. It
   * may mislead: a tool asked about the wrong culprit need not answer as it would about the right
   * one.
   */
  default boolean overhear(Question question, Answer answer) {
    return false;
  }

  /**
   * Whether it has seen too few answers to questions like this. Other coordinators are sent each
   * lesson of which it says so, and a sample of the rest. It is asked before it learns the answer.
   */
  default boolean isShortOfLessons(Question question) {
    return true;
  }

  /** Whether the planner may add the latest reply to the same call to its guesses. */
  default boolean admitsLatestReplies() {
    return false;
  }

  /** All that it has learned, in pieces that {@link #load} takes one by one. */
  default List<byte[]> save() {
    return List.of();
  }

  /** The piece that holds one topic; null if it knows nothing of it, or cannot tell it apart. */
  default byte @Nullable [] save(Topic topic) {
    return null;
  }

  /** Its runbook has gone idle after {@link #save(Topic)}, or its namespace has been deleted. */
  default void forget(Topic topic) {}

  /** Takes in one piece of what {@link #save} gave, on this node or on another. */
  default void load(byte[] piece) {}
}
